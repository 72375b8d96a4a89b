# expect exit: 0
externals:
  mailer: {idempotency: by_key, on_mismatch: replay}
services:
  accounts:
    tables:
      jobs: {key: job_id, columns: {is_done: bool}}
      invitations: {key: job_id, columns: {secret: string}, initial: absent}
    operations:
      invite:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - let: {secret: fresh()}
          - {insert: invitations, key: input.job_id, values: {secret: secret}, on_conflict: ignore}
          - {call: mailer, key: input.job_id, values: {secret: secret}}
          - {update: jobs, key: input.job_id, set: {is_done: true}}
