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
  billing:
    tables: {acct: {key: customer, columns: {balance: int}, initial: present}, inbox: {key: id, bookkeeping: true}}
    operations:
      charge: {subscribe: orders, steps: [{update: acct, key: input.customer, set: {balance: row.balance + input.amount}}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
