# expect exit: 3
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
    tables: {rows: {key: id, columns: {n: int}}}
    operations:
      charge: {subscribe: orders, requires: {idempotency: false}, steps: [{insert: rows, key: input.id, values: {n: 1}, on_conflict: update, set: {n: row.n + 1}}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
