# expect exit: 3
topics:
  orders: {fields: {id: string, account: string, amount: int}, identity: id}
  pay: {fields: {event_id: string, id: string, account: string, amount: int}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {publish: pay, values: {event_id: fresh(), id: input.id, account: input.account, amount: input.amount}}}
  billing:
    tables:
      inbox: {key: event_id, bookkeeping: true}
      totals: {key: id, columns: {amount: int}, initial: present}
    operations:
      book:
        subscribe: pay
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: first}
              - if: first
                then: {update: totals, key: input.id, set: {amount: row.amount + input.amount}}
runtime:
  operations:
    billing.book: {delivery: at_least_once}
    shop.place: {delivery: at_least_once}
