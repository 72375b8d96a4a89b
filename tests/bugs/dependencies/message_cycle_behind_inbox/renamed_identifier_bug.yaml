# The two topics of an endless cycle name their identifiers differently.
# expect app.sync/recoverability: not_proven
topics:
  to_crm:
    fields: {event_id: string, customer_id: string}
    identity: [event_id]
  to_erp:
    fields: {change_id: string, customer_id: string}
    identity: change_id
services:
  app:
    tables:
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      sync:
        subscribe: to_crm
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - publish: to_erp
            outbox: events
            values: {change_id: fresh(), customer_id: input.customer_id}
  erp:
    tables:
      customers:
        key: [customer_id]
        columns: {fees: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      sync:
        subscribe: to_erp
        steps:
        - transaction:
          - {insert: inbox, key: input.change_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: customers
            key: input.customer_id
            set: {fees: row.fees + 1}
          - publish: to_crm
            outbox: events
            values: {event_id: fresh(), customer_id: input.customer_id}
runtime:
  operations:
    app.sync: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    erp.sync: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    to_crm: {ordering: none}
    to_erp: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
    erp: {lock_wait: bounded, connection_loss: possible}
