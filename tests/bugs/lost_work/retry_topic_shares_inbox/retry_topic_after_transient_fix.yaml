# The correct twin of retry_topic_after_transient_bug.yaml.
# expect mail.send/recoverability: proven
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
