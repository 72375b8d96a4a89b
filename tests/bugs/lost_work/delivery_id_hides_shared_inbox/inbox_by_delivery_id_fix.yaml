# Correct counterpart of: As installment_inbox_by_loan, with the entity named delivery_id.
# expect app.surcharge/recoverability: proven
topics:
  surcharge_events:
    fields:
      delivery_id: string
      number: string
      amount:
        int: {min: 1}
    identity: [delivery_id, number]
services:
  app:
    tables:
      deliveries:
        key: [delivery_id]
        columns: {fees: int}
        initial: present
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      surcharge:
        subscribe: surcharge_events
        steps:
        - transaction:
          - insert: inbox
            key: [input.delivery_id, input.number]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: deliveries
            key: input.delivery_id
            set: {fees: row.fees + input.amount}
runtime:
  operations:
    app.surcharge: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    surcharge_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
