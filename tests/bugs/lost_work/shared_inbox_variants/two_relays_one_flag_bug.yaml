# Two pollers select rows by one flag, so each row reaches only one of the two externals.
# expect shop.mail/recoverability: not_proven
externals:
  mailer: {idempotency: by_key}
  erp: {idempotency: by_key}
services:
  shop:
    tables:
      events: {key: order_id, columns: {is_sent: bool}}
    operations:
      mail:
        poll: {table: events, where: not row.is_sent}
        steps:
          - {call: mailer, key: input.order_id}
          - {update: events, key: input.order_id, set: {is_sent: true}}
      export:
        poll: {table: events, where: not row.is_sent}
        steps:
          - {call: erp, key: input.order_id}
          - {update: events, key: input.order_id, set: {is_sent: true}}
