# Faulty: An unfreeze overtakes its freeze, and the card stays frozen.
# expect app.unfreeze/recoverability: not_proven
topics:
  freeze_events:
    fields: {event_id: string, card_id: string, version: sequence}
    identity: [event_id]
  unfreeze_events:
    fields: {event_id: string, card_id: string, version: sequence}
    identity: [event_id]
services:
  app:
    tables:
      cards:
        key: [card_id]
        columns: {is_frozen: bool, version: int}
        initial: {is_frozen: false, version: 0}
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      freeze:
        subscribe: freeze_events
        steps:
        - transaction:
          - insert: inbox
            key: [freeze, input.event_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: cards
            key: input.card_id
            set: {is_frozen: true}
      unfreeze:
        subscribe: unfreeze_events
        steps:
        - transaction:
          - insert: inbox
            key: [unfreeze, input.event_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: cards
            key: input.card_id
            set: {is_frozen: false}
            where: row.is_frozen
runtime:
  operations:
    app.freeze: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.unfreeze: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: possible}
  topics:
    freeze_events: {ordering: none}
    unfreeze_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
