# Two pollers each delete the job that they have handled.
# expect shop.mail/recoverability: not_proven
externals:
  mailer: {idempotency: by_key}
  erp: {idempotency: by_key}
services:
  shop:
    tables:
      jobs: {key: order_id, bookkeeping: true}
    operations:
      mail:
        poll: {table: jobs}
        steps:
          - {call: mailer, key: input.order_id}
          - {delete: jobs, key: input.order_id}
      export:
        poll: {table: jobs}
        steps:
          - {call: erp, key: input.order_id}
          - {delete: jobs, key: input.order_id}
