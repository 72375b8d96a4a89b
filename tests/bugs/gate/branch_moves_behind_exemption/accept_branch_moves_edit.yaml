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
      place: {subscribe: orders, steps: [{if: input.kind == 'card', then: {call: carrier, key: input.id}, else: {publish: paid, values: {id: input.id, amount: input.amount}}}]}
  slow:
    operations:
      book: {subscribe: paid, accept: [{requirement: recoverability, target: carrier, reason: Known.}], steps: [{call: carrier, key: input.id, on_timeout: []}]}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    slow.book: {delivery: at_least_once}
