# Two messages get one version.
# expect billing.charge/recoverability: not_proven
topics:
  changes: {fields: {event_id: string, part: [a, b], order_id: string, version: sequence, amount: int}, identity: [event_id, part]}
  source: {fields: {event_id: string, order_id: string, version: sequence, amount: int}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: [order_id, version]}
services:
  orders:
    operations:
      split:
        subscribe: source
        steps:
          - {publish: changes, values: {event_id: input.event_id, part: a, order_id: input.order_id, version: input.version, amount: input.amount}}
          - {publish: changes, values: {event_id: input.event_id, part: b, order_id: input.order_id, version: input.version, amount: 5}}
  billing:
    operations:
      charge: {subscribe: changes, steps: {call: psp, key: [input.order_id, input.version], values: {amount: input.amount}}}
runtime: {operations: {billing.charge: {delivery: at_least_once}, orders.split: {delivery: at_least_once}}}
