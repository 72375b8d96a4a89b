# The handler sets the status after the call.
# expect shop.co/race_freedom: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        initial: present
        columns:
          status: [new, paid, shipped, cancelled]
    operations:
      co:
        request:
          fields: {event_id: string, order_id: string}
          identity: [event_id]
        steps:
        - {read: orders, key: input.order_id, as: r}
        - if: r.status != new
          then:
          - {return: ok}
        - call: psp
          key: input.event_id
          values: {order_id: input.order_id}
        - update: orders
          key: input.order_id
          set: {status: paid}
          where: row.status == new
runtime:
  operations:
    shop.co: {routing: round_robin}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
  externals:
    psp: {late_calls: excluded}
