# A keyed mail precedes the untested status, beside which each request debits the account.
# expect shop.pay/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, shipped, cancelled], total: int, note: string}, initial: present}
      accounts: {key: account_id, columns: {balance: int, points: int, email: string}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string, account_id: string, amount: int}, identity: request_id}
        steps:
        - {call: mailer, key: input.order_id}
        - transaction:
          - {insert: inbox, key: [pay, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
            - {update: accounts, key: input.account_id, set: {balance: row.balance - input.amount}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
