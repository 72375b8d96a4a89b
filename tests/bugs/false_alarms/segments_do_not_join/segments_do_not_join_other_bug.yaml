# The receiver remembers only the last message of each account. This sender gives each message an account of its own.
# expect shop.place/idempotency: not_disproven
# expected failure: A counterexample across operations delivers another message than the one that was sent
topics:
  credits: {fields: {order_id: string, account_id: string}, identity: order_id}
services:
  shop:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {publish: credits, values: {order_id: input.order_id, account_id: input.order_id}}
  billing:
    tables:
      accounts: {key: account_id, columns: {balance: int, last_order: string}, initial: present}
    operations:
      credit:
        subscribe: credits
        steps: {update: accounts, key: input.account_id, where: row.last_order != input.order_id, set: {balance: row.balance + 1, last_order: input.order_id}}
runtime:
  operations:
    billing.credit: {delivery: at_least_once}
