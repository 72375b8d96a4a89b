# The correct twin of self_retry_message_same_id_bug.yaml.
# expect mail.send/recoverability: proven
externals:
  smtp: {idempotency: by_key, outcomes: [ok], transient_outcomes: [later]}
topics:
  mails: {fields: {mail_id: string, attempt: int}, identity: [mail_id, attempt]}
services:
  mail:
    tables:
      sent: {key: [mail_id], initial: absent, bookkeeping: true}
    operations:
      send:
        subscribe: mails
        requires: {idempotency: {key: mail_id}}
        steps:
        - {read: sent, key: input.mail_id, as: mark}
        - {if: exists(mark), then: [{return: ok}]}
        - {call: smtp, key: input.mail_id, as: result, reconciles: true}
        - transaction:
          - if: result.outcome == later
            then:
            - {publish: mails, outbox: events, values: {mail_id: input.mail_id, attempt: input.attempt + 1}, bookkeeping: true}
            else:
            - {insert: sent, key: input.mail_id, on_conflict: ignore}
runtime:
  operations:
    mail.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
