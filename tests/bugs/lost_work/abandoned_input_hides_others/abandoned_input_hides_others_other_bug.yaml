# An order that is too old closes the account of its customer. The next order then matches no row, and is lost.
# expect shop.credit/recoverability: not_proven
# expected failure: One abandoned input excuses the loss of every other input, even of a `required` step
topics:
  orders: {fields: {order_id: string, customer_id: string}, identity: order_id}
services:
  shop:
    tables:
      inbox: {key: order_id, bookkeeping: true, initial: absent}
      accounts: {key: customer_id, columns: {points: int}, initial: present}
    operations:
      credit:
        subscribe: orders
        steps:
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - if: expired()
                then:
                  - {delete: accounts, key: input.customer_id}
                  - {return: too_old, abandoned: true}
              - {update: accounts, key: input.customer_id, set: {points: row.points + 1}, required: true}
runtime:
  operations:
    shop.credit: {delivery: at_least_once}
