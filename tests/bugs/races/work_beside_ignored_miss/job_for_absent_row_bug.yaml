# The update can match no row, and the job that announces it is stored all the same.
# expect shop.change/race_freedom: not_proven
topics:
  changes:
    fields: {event_id: string, user_id: string}
    identity: event_id
services:
  shop:
    tables:
      users:
        key: user_id
        columns: {email: string}
      inbox:
        key: [operation, message_id]
        initial: absent
        bookkeeping: true
      earlier_0:
        key: job_number
        columns: {event_id: string, user_id: string, is_relayed: bool}
        initial: absent
    operations:
      change:
        request:
          fields: {request_id: string, user_id: string, email: string}
          identity: request_id
        steps:
        - transaction:
          - insert: inbox
            key: [change, input.request_id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: users
              key: input.user_id
              set: {email: input.email}
            - insert: earlier_0
              key: fresh()
              values: {event_id: input.request_id, user_id: input.user_id, is_relayed: false}
      relay_earlier_0:
        poll: {table: earlier_0, where: not row.is_relayed}
        steps:
        - publish: changes
          values: {event_id: input.event_id, user_id: input.user_id}
        - update: earlier_0
          key: input.job_number
          set: {is_relayed: true}
runtime:
  operations:
    shop.change: {routing: round_robin}
