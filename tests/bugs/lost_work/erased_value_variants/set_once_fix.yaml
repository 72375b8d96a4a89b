# A column is set once, and a retry sends the stored value.
# expect shop.assign/recoverability: proven
externals:
  tender: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns:
          carrier_id: {optional: string}
        initial: present
    operations:
      assign:
        request:
          fields: {order_id: string, carrier_id: string}
          identity: order_id
        steps:
        - transaction:
          - {read: orders, key: input.order_id, for_update: true, as: order}
          - if: order.carrier_id == null
            then:
            - update: orders
              key: input.order_id
              set: {carrier_id: input.carrier_id}
        - if: order.carrier_id == null
          then:
          - call: tender
            key: input.order_id
            values: {carrier_id: input.carrier_id}
          else:
          - call: tender
            key: input.order_id
            values: {carrier_id: order.carrier_id}
runtime:
  operations:
    shop.assign: {routing: round_robin}
