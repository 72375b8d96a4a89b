# Two peers each clear one of two flags, and the guard needs both cleared.
# expect b.charge/idempotency: not_proven
topics:
  t1: &o {fields: {event_id: string, order_id: string}, identity: event_id}
  t2: *o
  t3: *o
  fees: {fields: {id: string}, identity: id}
services:
  b:
    tables:
      orders: {key: order_id, columns: {is_paid: bool, is_locked: bool}, initial: present}
    operations:
      charge:
        subscribe: t1
        steps:
          transaction:
            - {update: orders, key: input.order_id, where: not row.is_paid and not row.is_locked, set: {is_paid: true, is_locked: true}, as: won}
            - {if: won, then: {publish: fees, outbox: o, values: {id: fresh()}}}
      refund:
        subscribe: t2
        steps: {update: orders, key: input.order_id, set: {is_paid: false}}
      unlock:
        subscribe: t3
        steps: {update: orders, key: input.order_id, set: {is_locked: false}}
runtime:
  operations:
    b.charge: {delivery: at_least_once}
