# The provider's charge id is sent as an int, and a webhook finds the row by it.
# The labels are model-labelled.
# expect sale/invariants: not_proven
topics:
  charged: {fields: {order_id: string, charge_id: int}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id, unique_results: id}
flows:
  sale: {key: [is_known, order_id], counters: [shipped, refunded], invariant: row.shipped + row.refunded <= 1}
services:
  billing:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: charge}
          - {publish: charged, values: {order_id: input.order_id, charge_id: charge.id}}
  orders:
    tables:
      charges: {key: charge_id, columns: {order_id: string}, initial: absent}
      refunds: {key: [is_known, order_id], initial: absent}
    operations:
      record:
        subscribe: charged
        steps: {insert: charges, key: input.charge_id, values: {order_id: input.order_id}, on_conflict: ignore, counts: {sale.shipped: [true, input.order_id]}}
      dispute:
        request: {fields: {order_id: string, charge_id: int}, identity: order_id}
        steps:
          - {read: charges, key: input.charge_id, as: charge}
          - let: {is_known: exists(charge)}
          - {insert: refunds, key: [is_known, input.order_id], on_conflict: ignore, counts: {sale.refunded: [is_known, input.order_id]}}
runtime: {operations: {orders.record: {delivery: at_least_once}}}
