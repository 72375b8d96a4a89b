# Correct counterpart of: The pickup and the completion of one delivery share an inbox key, so it is never invoiced.
# expect app.completed/recoverability: proven
# expect app.picked_up/recoverability: proven
topics:
  notices:
    fields: {delivery_id: string}
    identity: [delivery_id]
  invoices:
    fields: {delivery_id: string}
    identity: [delivery_id]
  picked_up_events:
    fields: {delivery_id: string}
    identity: [delivery_id]
  completed_events:
    fields: {delivery_id: string}
    identity: [delivery_id]
services:
  app:
    tables:
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      picked_up:
        subscribe: picked_up_events
        steps:
        - transaction:
          - insert: inbox
            key: [pickup, input.delivery_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - publish: notices
            outbox: events
            values: {delivery_id: input.delivery_id}
      completed:
        subscribe: completed_events
        steps:
        - transaction:
          - insert: inbox
            key: [completion, input.delivery_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - publish: invoices
            outbox: events
            values: {delivery_id: input.delivery_id}
runtime:
  operations:
    app.picked_up: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.completed: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    notices: {ordering: none}
    invoices: {ordering: none}
    picked_up_events: {ordering: none}
    completed_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
