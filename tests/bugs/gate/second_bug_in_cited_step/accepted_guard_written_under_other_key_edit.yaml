# expect exit: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  legacy: {idempotency: none}
services:
  billing:
    tables: {charges: {key: id, bookkeeping: true}}
    operations:
      charge: {subscribe: orders, accept: [{requirement: idempotency, target: legacy, reason: Known.}], steps: [{read: charges, key: input.id, as: charge}, {if: not exists(charge), then: [{call: legacy}, {insert: charges, key: '"x"', on_conflict: ignore}]}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
