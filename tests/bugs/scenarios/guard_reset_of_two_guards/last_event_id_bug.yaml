# The guard remembers only the last two events.
# expect acct.on_event/idempotency: not_proven
topics:
  events: {fields: {event_id: string, user_id: string}, identity: event_id}
services:
  acct:
    tables:
      accounts: {key: user_id, columns: {last: string, previous: string, balance: int}, initial: present}
    operations:
      on_event:
        subscribe: events
        steps:
          - update: accounts
            key: input.user_id
            where: row.last != input.event_id and row.previous != input.event_id
            set: {previous: row.last, last: input.event_id, balance: row.balance + 1}
runtime:
  operations:
    acct.on_event: {delivery: at_least_once}
