# An inbox guards the top-up, whatever the counter holds.
# expect b.charge/idempotency: proven
topics:
  top_ups: &event {fields: {event_id: string, user_id: string}, identity: event_id}
  rides: *event
  fees: {fields: {id: string}, identity: id}
services:
  b:
    tables:
      cards: {key: user_id, columns: {rides: int}, initial: present}
      inbox: {key: event_id, bookkeeping: true, initial: absent}
    operations:
      charge:
        subscribe: top_ups
        steps:
          transaction:
            - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
            - {if: not is_new, then: {return: ok}}
            - {update: cards, key: input.user_id, where: row.rides == 0, set: {rides: 10}, as: won}
            - {if: won, then: {publish: fees, outbox: events, values: {id: fresh()}}}
      ride:
        subscribe: rides
        steps: {update: cards, key: input.user_id, where: row.rides > 0, set: {rides: row.rides - 1}}
runtime:
  operations:
    b.charge: {delivery: at_least_once}
