# The inbox of a loyalty service expires before a redrive.
# expect points/invariants: proven
topics:
  paid: {fields: {order_id: string, customer_id: string}, identity: order_id}
flows:
  points: {key: order_id, counters: [granted], invariant: row.granted <= 1}
services:
  loyalty:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true, retention: 7d}
      balances: {key: customer_id, columns: {points: int}, initial: present}
    operations:
      grant:
        subscribe: paid
        steps:
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: first}
              - if: first
                then: [{update: balances, key: input.customer_id, set: {points: row.points + 1}, counts: {points.granted: input.order_id}}]
runtime:
  operations:
    loyalty.grant: {delivery: at_least_once, retry_window: 1d}
