topics:
  orders: {fields: {id: string, amount: int}, identity: id}
  payments: {fields: {id: string, amount: int}, identity: id}
externals:
  expiring: {idempotency: by_key, retention: 1h}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: [{publish: payments, values: {id: input.id, amount: input.amount}}]}
  billing:
    tables: {charges: {key: id, bookkeeping: true}}
    operations:
      charge: {subscribe: payments, bounds: {retries: 0, redeliveries: 0}, steps: [{call: expiring, key: input.id}, {read: charges, key: input.id, as: charge}, {if: not exists(charge), then: [{insert: charges, key: input.id, on_conflict: ignore}]}]}
runtime:
  operations:
    shop.place: {delivery: at_least_once, retry_window: 5m}
    billing.charge: {delivery: at_least_once, retry_window: 30m}
