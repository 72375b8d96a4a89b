# expect exit: 3
# without rollout: 3
topics:
  orders: {fields: {id: string, customer: string, amount: int, kind: [card, invoice]}, identity: id}
  paid: {fields: {id: string, amount: int}, identity: id}
  audit: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key}
  legacy: {idempotency: none}
  mail: {idempotency: none}
  metrics: {idempotency: none}
  carrier: {idempotency: by_key}
  rates: {idempotency: read_only}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: [{if: input.amount != 7, then: {publish: paid, values: {id: input.id, amount: input.amount}}, else: {call: carrier, key: input.id}}]}
  slow:
    operations:
      book: {subscribe: paid, steps: [{call: carrier, key: input.id, bookkeeping: true, on_timeout: []}]}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    slow.book: {delivery: at_least_once}
