# Faulty: An unassignment overtakes its assignment.
# expect app.unassign/recoverability: not_proven
topics:
  assign_events:
    fields: {load_id: string, truck_id: string, version: sequence}
    identity: [load_id]
  unassign_events:
    fields: {load_id: string, truck_id: string, version: sequence}
    identity: [load_id]
services:
  app:
    tables:
      trucks:
        key: [truck_id]
        columns:
          load_id: {optional: string}
          version: int
        initial: {load_id: null, version: 0}
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      assign:
        subscribe: assign_events
        steps:
        - transaction:
          - insert: inbox
            key: [assign, input.load_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: trucks
            key: input.truck_id
            set: {load_id: input.load_id}
      unassign:
        subscribe: unassign_events
        steps:
        - transaction:
          - insert: inbox
            key: [unassign, input.load_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: trucks
            key: input.truck_id
            set: {load_id: null}
            where: row.load_id == input.load_id
runtime:
  operations:
    app.assign: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.unassign: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: possible}
  topics:
    assign_events: {ordering: none}
    unassign_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
