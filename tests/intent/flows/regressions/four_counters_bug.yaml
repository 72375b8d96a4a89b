# Four different roots together break one condition.
# expect sale/invariants: not_proven
flows:
  sale: {key: order_id, counters: [a, b, c, d], invariant: row.a == 0 or row.b == 0 or row.c == 0 or row.d == 0}
services:
  billing:
    tables:
      marks: {key: [kind, order_id], initial: absent}
    operations:
      first: {request: &order {fields: {order_id: string}, identity: order_id}, steps: {insert: marks, key: [a, input.order_id], on_conflict: ignore, counts: {sale.a: input.order_id}}}
      second: {request: *order, steps: {insert: marks, key: [b, input.order_id], on_conflict: ignore, counts: {sale.b: input.order_id}}}
      third: {request: *order, steps: {insert: marks, key: [c, input.order_id], on_conflict: ignore, counts: {sale.c: input.order_id}}}
      fourth: {request: *order, steps: {insert: marks, key: [d, input.order_id], on_conflict: ignore, counts: {sale.d: input.order_id}}}
