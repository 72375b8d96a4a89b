# A customer gets one bonus.
# expect app.order/recoverability: proven
topics:
  order_events:
    fields:
      order_id: string
      customer_id: string
      bonus:
        int: {min: 1}
    identity: [order_id]
services:
  app:
    tables:
      wallets:
        key: [customer_id]
        columns: {balance: int}
        initial: present
      bonuses:
        key: [customer_id]
        initial: absent
    operations:
      order:
        subscribe: order_events
        steps:
        - transaction:
          - {insert: bonuses, key: input.customer_id, on_conflict: ignore, as: won}
          - if: won
            then:
            - update: wallets
              key: input.customer_id
              set: {balance: row.balance + input.bonus}
runtime:
  operations:
    app.order: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    order_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
