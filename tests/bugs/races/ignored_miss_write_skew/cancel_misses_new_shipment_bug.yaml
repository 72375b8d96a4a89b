# The cancellation finds no shipment to stop, while a shipment is created from the old status.
# expect orders.create_shipment/race_freedom: not_proven
services:
  orders:
    tables:
      orders:
        key: [order_id]
        columns:
          status: [paid, cancelled]
        initial: {status: paid}
      shipments:
        key: [order_id]
        columns:
          status: [ready, stopped]
        initial: absent
    operations:
      cancel:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            where: row.status == paid
            set: {status: cancelled}
            as: is_first
          - if: is_first
            then:
              update: shipments
              key: input.order_id
              set: {status: stopped}
      create_shipment:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - {read: orders, key: input.order_id, as: order}
          - if: order.status == paid
            then:
              insert: shipments
              key: input.order_id
              values: {status: ready}
              on_conflict: ignore
runtime:
  operations:
    orders.cancel: {routing: round_robin}
    orders.create_shipment: {routing: round_robin}
