# The test of the total does not show that the update of the status has matched.
# expect shop.pay/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, shipped, cancelled], total: int, note: string}, initial: present}
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string, account_id: string, amount: int}, identity: request_id}
        steps:
        - {read: orders, key: input.order_id, as: order}
        - {if: order.total != input.amount, then: {return: wrong}}
        - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
        - {call: psp, key: input.request_id, values: {amount: input.amount}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
