# expect exit: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  legacy: {idempotency: none}
services:
  billing:
    tables: {charges: {key: id, bookkeeping: true}}
    operations:
      charge: {subscribe: orders, steps: [{call: legacy}, {insert: charges, key: input.id, on_conflict: ignore}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
