# The refund credits the current price, which differs from the charged one.
# expect shop.refund/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      prices: {key: sku, columns: {price: int}, initial: present}
      accounts: {key: account_id, columns: {balance: int, points: int, email: string}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      charge:
        request: {fields: {request_id: string, account_id: string, sku: string}, identity: request_id}
        steps:
        - {read: prices, key: input.sku, as: item}
        - {call: psp, key: input.request_id, values: {account_id: input.account_id, amount: item.price}}
      refund:
        request: {fields: {request_id: string, account_id: string, sku: string}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [refund, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {read: prices, key: input.sku, as: item}
            - {update: accounts, key: input.account_id, set: {balance: row.balance + item.price}}
      set_price:
        request: {fields: {request_id: string, sku: string, price: int}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [set_price, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: prices, key: input.sku, set: {price: input.price}}
runtime:
  operations:
    shop.charge: {routing: round_robin}
    shop.refund: {routing: round_robin}
    shop.set_price: {routing: round_robin}
