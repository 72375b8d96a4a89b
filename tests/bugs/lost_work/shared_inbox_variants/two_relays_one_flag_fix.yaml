# Each poller has its own flag.
# expect shop.mail/recoverability: proven
externals:
  mailer: {idempotency: by_key}
  erp: {idempotency: by_key}
services:
  shop:
    tables:
      events: {key: order_id, columns: {is_mailed: bool, is_exported: bool}}
    operations:
      mail:
        poll: {table: events, where: not row.is_mailed}
        steps:
          - {call: mailer, key: input.order_id}
          - {update: events, key: input.order_id, set: {is_mailed: true}}
      export:
        poll: {table: events, where: not row.is_exported}
        steps:
          - {call: erp, key: input.order_id}
          - {update: events, key: input.order_id, set: {is_exported: true}}
