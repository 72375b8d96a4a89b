# A shipment copies the address, while the change event finds no shipment yet. The old address stays.
# expect orders.create_shipment/race_freedom: not_proven
topics:
  moved:
    fields: {event_id: string, order_id: string, address: string}
    identity: [event_id]
services:
  orders:
    tables:
      orders:
        key: [order_id]
        columns: {address: string}
        initial: present
      inbox: {key: message_key, bookkeeping: true, initial: absent}
      shipments:
        key: [order_id]
        columns: {address: string}
        initial: absent
    operations:
      move:
        request:
          fields: {request_id: string, order_id: string, address: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: orders
            key: input.order_id
            set: {address: input.address}
          - update: shipments
            key: input.order_id
            set: {address: input.address}
      create_shipment:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - {read: orders, key: input.order_id, as: order}
          - insert: shipments
            key: input.order_id
            values: {address: order.address}
            on_conflict: ignore
runtime:
  operations:
    orders.move: {routing: round_robin}
    orders.create_shipment: {routing: round_robin}
