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
      place: {subscribe: orders, steps: [{insert: rows, key: input.id, on_conflict: ignore}, {call: psp, key: input.id}, {publish: audit, values: {id: input.id}}]}
      old: {subscribe: paid, steps: [{call: carrier, key: input.id}]}
  notices:
    operations:
      log: {subscribe: audit, steps: [{call: metrics, bookkeeping: true}]}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    shop.old: {delivery: at_least_once}
    notices.log: {delivery: at_least_once}
