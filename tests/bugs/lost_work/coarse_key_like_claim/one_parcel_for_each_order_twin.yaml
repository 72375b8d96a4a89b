# The model declares that an order gets one parcel.
# expect shop.pack/recoverability: proven
# expect shop.pack/idempotency: proven
topics:
  shipments:
    fields: {parcel_id: string}
    identity: parcel_id
  pack_events:
    fields: {event_id: string, order_id: string, parcel_id: unique}
    identity: [event_id]
services:
  shop:
    tables:
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      pack:
        subscribe: pack_events
        requires: {idempotency: {key: order_id}}
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then: {return: ok}
          - publish: shipments
            outbox: o
            values: {parcel_id: input.parcel_id}
runtime:
  operations:
    shop.pack: {delivery: at_least_once, early_inputs: excluded}
