# The charge has the key of the order.
# expect shop.pay/race_freedom: proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: present}
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string, amount: int}, identity: request_id}
        steps:
        - {call: psp, key: input.order_id}
        - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
