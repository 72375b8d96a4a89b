externals:
  mailer: {idempotency: by_key, on_mismatch: replay}
services:
  accounts:
    tables:
      jobs: {key: job_id, columns: {is_done: bool}}
      invitations: {key: job_id, columns: {token: string}, initial: absent}
    operations:
      invite:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - let: {token: fresh()}
          - {insert: invitations, key: input.job_id, values: {token: token}, on_conflict: ignore}
          - {call: mailer, key: input.job_id, values: {token: token}}
          - {update: jobs, key: input.job_id, set: {is_done: true}}
