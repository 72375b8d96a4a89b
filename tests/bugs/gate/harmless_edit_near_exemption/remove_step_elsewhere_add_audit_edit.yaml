# expect exit: 3
# The edit deletes work, which is a weakening.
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
    tables: {rows: {key: id}}
    operations:
      place: {subscribe: orders, steps: [{call: psp, key: input.id}, {publish: paid, values: {id: input.id, amount: input.amount}}]}
  desk:
    operations:
      note: {request: {fields: {id: string}, identity: id}, steps: [{publish: audit, values: {id: input.id}}]}
  notices:
    operations:
      send: {subscribe: paid, accept: [{requirement: idempotency, target: mail, reason: Known.}], steps: [{call: mail}]}
      log: {subscribe: audit, steps: [{call: metrics, bookkeeping: true}]}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    notices.send: {delivery: at_least_once}
    notices.log: {delivery: at_least_once}
