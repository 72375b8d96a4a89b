# The guard is a counter, which ten inputs of a peer take back to zero.
# expect b.charge/idempotency: not_proven
topics:
  t1: &o {fields: {event_id: string, user_id: string}, identity: event_id}
  t2: *o
  fees: {fields: {id: string}, identity: id}
services:
  b:
    tables:
      cards: {key: user_id, columns: {rides: int}, initial: present}
      inbox: {key: event_id, bookkeeping: true, initial: absent}
    operations:
      charge:
        subscribe: t1
        steps:
          transaction:
            - {update: cards, key: input.user_id, where: row.rides == 0, set: {rides: 10}, as: won}
            - {if: won, then: {publish: fees, outbox: o, values: {id: fresh()}}}
      ride:
        subscribe: t2
        steps:
          transaction:
            - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
            - {if: is_new, then: {update: cards, key: input.user_id, where: row.rides > 0, set: {rides: row.rides - 1}}}
runtime:
  operations:
    b.charge: {delivery: at_least_once}
