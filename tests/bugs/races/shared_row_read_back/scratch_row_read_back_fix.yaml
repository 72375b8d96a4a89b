# Correct counterpart of: A request stores its amount in a shared row and reads it back.
# expect app.checkout/race_freedom: proven
topics:
  charges:
    fields: {order_id: string, amount: int}
    identity: [order_id]
services:
  app:
    tables:
      carts:
        key: [customer_id]
        columns: {amount: int}
        initial: present
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      checkout:
        request:
          fields: {order_id: string, customer_id: string, amount: int}
          identity: [order_id]
        steps:
        - transaction:
          - insert: inbox
            key: [save, input.order_id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: carts
              key: input.customer_id
              set: {amount: input.amount}
        - transaction:
          - insert: inbox
            key: [charge, input.order_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - publish: charges
            outbox: events
            values: {order_id: input.order_id, amount: input.amount}
runtime:
  operations:
    app.checkout: {routing: round_robin, delivery: at_least_once}
  topics:
    charges: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
