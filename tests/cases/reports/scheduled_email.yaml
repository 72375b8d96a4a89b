# Two schedulers select one pending row, and both send it.
# expect mail.send/idempotency: disproven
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
          - call: smtp
            on_timeout:
              - {update: emails, key: input.email_id, set: {status: failed}}
              - {return: failed, abandoned: true}
          - {update: emails, key: input.email_id, set: {status: sent}}
runtime:
  operations:
    mail.send: {routing: round_robin}
