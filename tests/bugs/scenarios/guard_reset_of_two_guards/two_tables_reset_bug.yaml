# Two peers each delete one of two guard rows.
# expect b.charge/idempotency: not_proven
topics:
  t1: &o {fields: {event_id: string, order_id: string}, identity: event_id}
  t2: *o
  t3: *o
  fees: {fields: {id: string}, identity: id}
services:
  b:
    tables:
      holds: {key: order_id, initial: absent}
      invoices: {key: order_id, initial: absent}
    operations:
      charge:
        subscribe: t1
        steps:
          transaction:
            - {insert: holds, key: input.order_id, on_conflict: ignore, as: held}
            - {if: not held, then: {return: ok, rollback: true}}
            - {insert: invoices, key: input.order_id, on_conflict: ignore, as: won}
            - {if: not won, then: {return: ok, rollback: true}}
            - {publish: fees, outbox: o, values: {id: fresh()}}
      release:
        subscribe: t2
        steps: {delete: holds, key: input.order_id}
      void:
        subscribe: t3
        steps: {delete: invoices, key: input.order_id}
runtime:
  operations:
    b.charge: {delivery: at_least_once}
