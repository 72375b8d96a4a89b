# expect exit: 0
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
  billing:
    tables: {charges: {key: id, columns: {status: [open, done]}, bookkeeping: true}}
    operations:
      charge: {subscribe: orders, accept: [{requirement: idempotency, target: legacy, reason: Known.}], steps: [{let: {k: input.id}}, {read: charges, key: k, as: seen}, {if: exists(seen) and seen.status == 'done', then: {return: ok}}, {call: legacy, values: {amount: input.amount}}, {insert: charges, key: k, values: {status: "'done'"}, on_conflict: ignore}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
