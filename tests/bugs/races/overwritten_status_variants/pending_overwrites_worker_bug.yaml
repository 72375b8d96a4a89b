# The request stores running after its publish, over the done of a fast worker.
# expect shop.start/race_freedom: not_proven
topics:
  commands: {fields: {event_id: string, job_id: string}, identity: event_id}
services:
  shop:
    tables:
      jobs: {key: job_id, columns: {status: [new, running, done, failed]}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      start:
        request: {fields: {request_id: string, job_id: string}, identity: request_id}
        steps:
        - {publish: commands, values: {event_id: input.request_id, job_id: input.job_id}}
        - transaction:
          - {insert: inbox, key: [start, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: jobs, key: input.job_id, set: {status: running}}
      work:
        subscribe: commands
        steps:
        - transaction:
          - {insert: inbox, key: [work, input.event_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: jobs, key: input.job_id, set: {status: done}}
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.work: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
