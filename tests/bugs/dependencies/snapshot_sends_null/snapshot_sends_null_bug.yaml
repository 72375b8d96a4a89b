# Get or create under MySQL's REPEATABLE READ: the insert meets another order's new row, which the
# snapshot does not show. The message has a null account, so the call has no key.
# expect billing.open/idempotency: not_proven
# expected failure: "The sender sends no null" is proven for a read that a MySQL snapshot can leave empty
topics:
  orders: {fields: {order_id: string, customer_id: string}, identity: order_id}
  placed: {fields: {order_id: string, account_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: order_id, bookkeeping: true, initial: absent}
      accounts: {key: customer_id, columns: {account_id: string}}
    operations:
      place:
        subscribe: orders
        steps:
          - isolation: mysql_repeatable_read
            transaction:
              - {read: inbox, key: input.order_id, as: seen}
              - {if: exists(seen), then: {return: ok}}
              - {insert: inbox, key: input.order_id}
              - {insert: accounts, key: input.customer_id, values: {account_id: fresh()}, on_conflict: ignore}
              - {read: accounts, key: input.customer_id, as: account}
              - {publish: placed, outbox: events, values: {order_id: input.order_id, account_id: account.account_id}}
  billing:
    operations:
      open: {subscribe: placed, steps: {call: psp, key: input.account_id}}
runtime:
  operations:
    shop.place: {delivery: at_least_once, routing: round_robin}
    billing.open: {delivery: at_least_once}
