# An at-most-once call behind a claim; the bug's client library resends.
# expect mailer/once_per: proven
topics:
  signed_up: {fields: {user_id: string}, identity: user_id}
externals:
  mailer: {idempotency: none, once_per: user_id}
services:
  mail:
    tables:
      claims: {key: user_id, initial: absent}
    operations:
      welcome:
        subscribe: signed_up
        steps:
          - {insert: claims, key: input.user_id, on_conflict: ignore, as: won}
          - {if: won, then: [{call: mailer}]}
runtime:
  operations:
    mail.welcome: {delivery: at_least_once}
