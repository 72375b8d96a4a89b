# A declined charge must end in a cancellation; the bug only handles one of two failed outcomes.
# expect sale/invariants: disproven
topics:
  failed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined, blocked], failed_outcomes: [declined, blocked]}
flows:
  sale: {key: order_id, counters: [ordered, charged, cancelled], final_state: row.ordered == row.charged + row.cancelled, covers: psp}
services:
  billing:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        counts: {sale.ordered: input.order_id}
        steps:
          - {call: psp, key: input.order_id, as: payment, counts: {sale.charged: input.order_id}}
          - {if: payment.outcome == declined, then: [{publish: failed, values: {order_id: input.order_id}}]}
  orders:
    tables:
      cancellations: {key: order_id, initial: absent}
    operations:
      cancel: {subscribe: failed, steps: [{insert: cancellations, key: input.order_id, on_conflict: ignore, counts: {sale.cancelled: input.order_id}}]}
runtime:
  operations:
    orders.cancel: {delivery: at_least_once}
