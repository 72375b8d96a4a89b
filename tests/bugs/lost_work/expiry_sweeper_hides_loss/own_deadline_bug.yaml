# A worker marks its job before the call, and abandons old jobs.
# expect shop.work/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      jobs: {key: order_id, columns: {status: [new, done, dead]}, bookkeeping: true}
    operations:
      work:
        poll: {table: jobs, where: row.status == new, abandoned: row.status == dead}
        steps:
          - if: expired()
            then:
              - {update: jobs, key: input.order_id, set: {status: dead}}
              - {return: ok}
          - {update: jobs, key: input.order_id, set: {status: done}}
          - {call: carrier, key: input.order_id}
