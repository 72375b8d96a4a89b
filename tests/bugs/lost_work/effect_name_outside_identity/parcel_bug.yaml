# Two parcels get one message identity. No step reads `parcel`, but each parcel is owed a label.
# expect ship.buy/recoverability: not_proven
topics:
  label:
    fields: {id: string, order_id: string, parcel: string}
    identity: [id]
externals:
  carrier: {idempotency: by_key, once_per: parcel}
services:
  wh:
    operations:
      pack:
        request:
          fields:
            order_id: string
            parcels: {list_of: unique}
          identity: [order_id]
        steps:
        - for_each: input.parcels
          as: p
          steps:
            publish: label
            values: {id: input.order_id, order_id: input.order_id, parcel: p}
  ship:
    operations:
      buy:
        subscribe: label
        steps:
        - {call: carrier, key: input.id}
runtime:
  operations:
    wh.pack: {routing: round_robin}
    ship.buy: {routing: round_robin, delivery: at_least_once}
