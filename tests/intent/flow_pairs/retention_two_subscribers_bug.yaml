# Two subscribers use one key, which expires between them; each has a short window.
# expect sale/invariants: disproven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, retention: 24h}
flows:
  sale: {key: order_id, counters: [charged], invariant: row.charged <= 1, covers: psp}
services:
  billing:
    tables:
      reminders: {key: order_id, columns: {done: bool}, initial: absent}
    operations:
      pay:
        subscribe: placed
        steps:
          - {insert: reminders, key: input.order_id, values: {done: false}, on_conflict: ignore}
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
      remind:
        poll: {table: reminders, where: not row.done and expired()}
        steps:
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
          - {update: reminders, key: input.order_id, set: {done: true}}
runtime:
  operations:
    billing.pay: {delivery: at_least_once, retry_window: 1h}
    billing.remind: {retry_window: 30d}
