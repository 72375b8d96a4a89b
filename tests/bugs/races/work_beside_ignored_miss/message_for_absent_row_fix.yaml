# Requests name only users that exist.
# expect shop.change/race_freedom: proven
topics:
  changes: {fields: {event_id: string, user_id: string}, identity: event_id}
services:
  shop:
    tables:
      users: {key: user_id, columns: {email: string}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      change:
        request: {fields: {request_id: string, user_id: string, email: string}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [change, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: users, key: input.user_id, set: {email: input.email}}
            - {publish: changes, outbox: events, values: {event_id: input.request_id, user_id: input.user_id}}
runtime:
  operations:
    shop.change: {routing: round_robin}
