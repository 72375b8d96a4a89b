# The provider's keys expire within the subscriber's retry window.
# expect sale/invariants: proven
topics:
  charges: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, retention: 24h}
flows:
  sale: {key: order_id, counters: [charged], invariant: row.charged <= 1, covers: psp}
services:
  invoices:
    tables:
      invoices: {key: order_id, columns: {sent: bool}, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: invoices, key: input.order_id, values: {sent: false}, on_conflict: ignore, as: won}
              - {if: won, then: [{publish: charges, outbox: events, values: {order_id: input.order_id}}]}
  billing:
    operations:
      pay: {subscribe: charges, steps: [{call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}]}
runtime:
  operations:
    invoices.create: {retry_window: 1h}
    billing.pay: {delivery: at_least_once, retry_window: 1h}
