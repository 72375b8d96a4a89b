# After a transient outcome the handler republishes with attempt + 1, but its inbox is keyed by the mail.
# expect mail.send/recoverability: not_proven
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
        steps:
        - {read: sent, key: input.mail_id, as: mark}
        - {if: exists(mark), then: [{return: ok}]}
        - {call: smtp, key: input.mail_id, as: result, reconciles: true}
        - transaction:
          - {insert: sent, key: input.mail_id, on_conflict: ignore}
          - if: result.outcome == later
            then:
            - {publish: mails, outbox: events, values: {mail_id: input.mail_id, attempt: input.attempt + 1}, bookkeeping: true}
runtime:
  operations:
    mail.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
