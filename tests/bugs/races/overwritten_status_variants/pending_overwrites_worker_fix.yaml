# The message leaves through an outbox, with the commit of running.
# expect shop.start/race_freedom: proven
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
        - transaction:
          - {insert: inbox, key: [start, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {publish: commands, outbox: events, values: {event_id: input.request_id, job_id: input.job_id}}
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
