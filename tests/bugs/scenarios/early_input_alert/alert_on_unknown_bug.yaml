# The payment overtakes the fine. An alert is sent and the message is acknowledged; the fine stays unpaid.
# expect fines.on_paid/recoverability: not_proven
topics:
  issued:
    fields: {fine_id: string}
    identity: [fine_id]
  paid:
    fields: {fine_id: string}
    identity: [fine_id]
externals:
  alerts: {idempotency: by_key}
services:
  fines:
    tables:
      fines:
        key: [fine_id]
        columns:
          status: [unpaid, paid]
        initial: absent
    operations:
      on_issued:
        subscribe: issued
        steps:
        - insert: fines
          key: input.fine_id
          values: {status: unpaid}
          on_conflict: ignore
      on_paid:
        subscribe: paid
        steps:
        - update: fines
          key: input.fine_id
          set: {status: paid}
          as: found
        - if: not found
          then: {call: alerts, key: input.fine_id}
runtime:
  operations:
    fines.on_issued: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    fines.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
