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
    tables: {inbox: {key: id, bookkeeping: true}}
    operations:
      charge: {subscribe: orders, accept: [{requirement: recoverability, target: psp, reason: Known.}], steps: [{insert: inbox, key: input.id, on_conflict: ignore, as: first}, {if: first, then: [{call: psp, key: input.id, values: {amount: input.amount}}]}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
