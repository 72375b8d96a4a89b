# The digest reads the unread count, mails it, and a callee zeroes the count, which erases a message in between.
# expect digest.send/race_freedom: not_proven
externals:
  mailer: {idempotency: by_key}
topics:
  messages: {fields: {message_id: string, user_id: string}, identity: [message_id]}
services:
  counter:
    tables:
      counts: {key: [user_id], columns: {unread: int}, initial: present}
      inbox: {key: [message_id], bookkeeping: true, initial: absent}
      clears: {key: [digest_id], bookkeeping: true, initial: absent}
    operations:
      on_message:
        subscribe: messages
        steps:
        - transaction:
          - {insert: inbox, key: input.message_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: counts, key: input.user_id, set: {unread: row.unread + 1}}
      get:
        request: {fields: {user_id: string}, identity: [user_id]}
        steps:
        - {read: counts, key: input.user_id, as: count}
        - {return: ok, values: {unread: count.unread}}
      clear:
        request: {fields: {digest_id: string, user_id: string}, identity: [digest_id]}
        steps:
        - transaction:
          - {insert: clears, key: input.digest_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: counts, key: input.user_id, set: {unread: 0}}
  digest:
    operations:
      send:
        request: {fields: {digest_id: string, user_id: string}, identity: [digest_id]}
        steps:
        - {call: counter.get, as: count, values: {user_id: input.user_id}}
        - {call: mailer, key: input.digest_id, values: {unread: count.unread}}
        - {call: counter.clear, values: {digest_id: input.digest_id, user_id: input.user_id}}
runtime:
  operations:
    counter.on_message: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    counter.get: {routing: round_robin}
    counter.clear: {routing: round_robin}
    digest.send: {routing: round_robin}
