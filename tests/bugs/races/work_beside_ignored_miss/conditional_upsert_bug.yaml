# Two requests pay one order, since the miss of the upsert is ignored.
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
        - {insert: orders, key: input.order_id, values: {status: paid}, on_conflict: update, where: row.status == new}
        - {call: psp, key: input.request_id, values: {amount: input.amount}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
