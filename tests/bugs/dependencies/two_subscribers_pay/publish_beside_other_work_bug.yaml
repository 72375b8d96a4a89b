# One subscriber charges an order. Another records it and asks a collector, which charges it under another key.
# expect psp/once_per: unknown
topics:
  orders: {fields: {order_id: string, amount: int}, identity: order_id}
  invoices: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps: {call: psp, key: [billing, input.order_id], values: {amount: input.amount}}
  invoicing:
    tables:
      invoices: {key: order_id, initial: absent}
    operations:
      record:
        subscribe: orders
        steps:
          - {insert: invoices, key: input.order_id, on_conflict: ignore}
          - {publish: invoices, values: {order_id: input.order_id, amount: input.amount}}
  collector:
    operations:
      collect:
        subscribe: invoices
        steps: {call: psp, key: [invoice, input.order_id], values: {amount: input.amount}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
    invoicing.record: {delivery: at_least_once, routing: round_robin}
    collector.collect: {delivery: at_least_once, routing: round_robin}
