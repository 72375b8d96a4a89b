# A claim sends each email at most once. A crash after the claim loses it.
# expect mail.send/idempotency: proven
# expect mail.send/race_freedom: proven
# expect mail.send/recoverability: disproven
externals:
  smtp: {idempotency: none}
services:
  mail:
    tables:
      emails: {key: email_id, columns: {status: [pending, sending, sent, failed]}}
    operations:
      send:
        poll: {table: emails, where: row.status == pending and expired()}
        steps:
          - {update: emails, key: input.email_id, where: row.status == pending, set: {status: sending}, as: is_claimed}
          - {if: not is_claimed, then: {return: ok}}
          - call: smtp
            on_timeout:
              - {update: emails, key: input.email_id, set: {status: failed}}
              - {return: failed, abandoned: true}
          - {update: emails, key: input.email_id, set: {status: sent}}
runtime:
  operations:
    mail.send: {routing: round_robin}
