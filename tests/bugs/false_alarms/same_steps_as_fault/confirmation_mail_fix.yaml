# Correct: store the new address, and send a confirmation mail to it.
# expected failure: a faulty design has the same steps
# expect app.change_email/race_freedom: proven
externals:
  mailer: {idempotency: by_key}
services:
  app:
    tables:
      users: {key: user_id, columns: {email: string}, initial: present}
      inbox: {key: id, bookkeeping: true, initial: absent}
    operations:
      change_email:
        request: {fields: {request_id: string, user_id: string, email: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: users, key: input.user_id, set: {email: input.email}}}
          - {call: mailer, key: input.request_id, values: {user_id: input.user_id, to: input.email}}
