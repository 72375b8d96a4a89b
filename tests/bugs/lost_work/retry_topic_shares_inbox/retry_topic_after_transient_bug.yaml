# After a transient outcome the handler marks the mail and sends it to a retry topic, whose handler skips marked mails.
# expect mail.send/recoverability: not_proven
externals:
  smtp: {idempotency: by_key, outcomes: [ok], transient_outcomes: [later]}
topics:
  mails: {fields: {mail_id: string}, identity: [mail_id]}
  retries: {fields: {mail_id: string}, identity: [mail_id]}
services:
  mail:
    tables:
      handled: {key: [mail_id], initial: absent, bookkeeping: true}
    operations:
      send:
        subscribe: mails
        steps:
        - {read: handled, key: input.mail_id, as: mark}
        - {if: exists(mark), then: [{return: ok}]}
        - {call: smtp, key: input.mail_id, as: result, reconciles: true}
        - transaction:
          - {insert: handled, key: input.mail_id, on_conflict: ignore}
          - {if: result.outcome == later, then: [{publish: retries, outbox: events, values: {mail_id: input.mail_id}}]}
      retry:
        subscribe: retries
        steps:
        - {read: handled, key: input.mail_id, as: mark}
        - {if: exists(mark), then: [{return: ok}]}
        - {call: smtp, key: input.mail_id, as: result}
        - {if: result.outcome == later, then: [{fail: later}]}
        - {insert: handled, key: input.mail_id, on_conflict: ignore}
runtime:
  operations:
    mail.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    mail.retry: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
