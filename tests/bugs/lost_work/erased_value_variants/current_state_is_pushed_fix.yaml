# Each attempt sends the status as it is after its write.
# expect shop.cancel/recoverability: proven
externals:
  crm: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, cancelled], customer_id: string}, initial: present}
    operations:
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: before}
          - {update: orders, key: input.order_id, set: {status: cancelled}}
          - {read: orders, key: input.order_id, as: after}
          - {call: crm, key: input.order_id, values: {customer_id: before.customer_id, status: after.status}}
