# The provider reports by a request, whose status the late write of running replaces.
# expect shop.start/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      jobs: {key: job_id, columns: {status: [new, running, done, failed]}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      start:
        request: {fields: {request_id: string, job_id: string}, identity: request_id}
        steps:
        - {call: psp, key: input.request_id, values: {job_id: input.job_id}}
        - transaction:
          - {insert: inbox, key: [start, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: jobs, key: input.job_id, set: {status: running}}
      report:
        request: {fields: {request_id: string, job_id: string, status: [done, failed]}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [report, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: jobs, key: input.job_id, where: 'row.status in (new, running)', set: {status: input.status}}
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.report: {routing: round_robin}
