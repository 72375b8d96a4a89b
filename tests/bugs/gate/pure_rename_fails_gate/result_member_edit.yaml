# expect exit: 1
# without rollout: 0
externals:
  psp: {idempotency: by_key}
services:
  accounts:
    tables:
      accounts: {key: order_id, columns: {second_payment_key: string}}
    operations:
      find:
        request: &order {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: accounts, key: input.order_id, as: account}
          - {return: ok, values: {second_payment_key: account.second_payment_key}}
  billing:
    operations:
      charge:
        request: *order
        steps:
          - {call: accounts.find, values: {order_id: input.order_id}, as: found}
          - {call: psp, key: found.second_payment_key}
