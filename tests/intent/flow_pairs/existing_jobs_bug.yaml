# Jobs exist from the start; two of them name one order, and the bug keys by job.
# expect carrier/once_per: disproven
externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  shipping:
    tables: {jobs: {key: job_id, columns: {order_id: string}}}
    operations:
      work: {poll: {table: jobs}, steps: [{call: carrier, key: input.job_id}, {delete: jobs, key: input.job_id}]}

