# One handler joins and leaves. A redelivery of `join` after `leave` charges again.
# expect club.on_event/idempotency: not_proven
topics:
  events: {fields: {event_id: string, user_id: string, kind: [join, suspend, leave]}, identity: event_id}
  fees: {fields: {id: string}, identity: id}
services:
  club:
    tables:
      members: {key: user_id, columns: {is_active: bool}, initial: absent}
    operations:
      on_event:
        subscribe: events
        steps:
          transaction:
            match: input.kind
            cases:
              join:
                - {insert: members, key: input.user_id, values: {is_active: true}, on_conflict: ignore, as: is_new, bookkeeping: true}
                - {if: is_new, then: {publish: fees, outbox: o, values: {id: fresh()}}}
              suspend: {update: members, key: input.user_id, set: {is_active: false}, bookkeeping: true}
              leave: {delete: members, key: input.user_id, where: not row.is_active, bookkeeping: true}
runtime:
  operations:
    club.on_event: {delivery: at_least_once}
