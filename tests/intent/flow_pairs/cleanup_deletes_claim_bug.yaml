# An at-most-once mail behind a claim; in the bug, an account cleanup two topics away deletes the claim.
# expect mailer/once_per: disproven
topics:
  signed_up: {fields: {user_id: string}, identity: user_id}
  mailed: {fields: {user_id: string}, identity: user_id}
  archived: {fields: {user_id: string}, identity: user_id}
externals:
  mailer: {idempotency: none, once_per: user_id}
services:
  mail:
    tables:
      claims: {key: user_id, columns: {archived: bool}, initial: absent, bookkeeping: true}
    operations:
      welcome:
        subscribe: signed_up
        steps:
          - {insert: claims, key: input.user_id, values: {archived: false}, on_conflict: ignore, as: won}
          - if: won
            then: [{call: mailer}, {publish: mailed, values: {user_id: input.user_id}}]
      clean: {subscribe: archived, steps: [{delete: claims, key: input.user_id}]}
  archive:
    operations:
      store: {subscribe: mailed, steps: [{publish: archived, values: {user_id: input.user_id}}]}
runtime:
  operations:
    mail.welcome: {delivery: at_least_once}
    mail.clean: {delivery: at_least_once}
    archive.store: {delivery: at_least_once}
