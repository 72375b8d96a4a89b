# A worker that crashes after its claim leaves the job running for ever.
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables:
      jobs:
        key: [event_id]
        columns:
          state: [queued, running, done]
          amount: int
        initial: absent
        retention: 1d
    operations:
      h:
        request:
          fields:
            event_id: string
            amount:
              int: {min: 1}
          identity: [event_id]
        steps:
        - insert: jobs
          values: {state: queued, amount: input.amount}
          on_conflict: ignore
          key: [input.event_id]
        requires: {recoverability: atomic}
      w:
        poll: {table: jobs, where: row.state == queued}
        steps:
        - update: jobs
          where: row.state != done
          set: {state: running}
          bookkeeping: true
          as: c
          key: [input.event_id]
        - if: c
          then:
          - call: psp
            key: [input.event_id]
            values: {amount: input.amount}
          - update: jobs
            set: {state: done}
            key: [input.event_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    app.w: {routing: round_robin}
