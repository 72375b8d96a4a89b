# A flag on the order deduplicates its partial refunds.
# expect app.refund/recoverability: not_proven
topics:
  refund_events:
    fields:
      refund_id: string
      order_id: string
      wallet_id: string
      amount:
        int: {min: 1}
    identity: [refund_id]
services:
  app:
    tables:
      orders:
        key: [order_id]
        columns: {is_refunded: bool}
        initial: {is_refunded: false}
      wallets:
        key: [wallet_id]
        columns: {balance: int}
        initial: present
    operations:
      refund:
        subscribe: refund_events
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            set: {is_refunded: true}
            as: won
            where: not row.is_refunded
          - if: won
            then:
            - update: wallets
              key: input.wallet_id
              set: {balance: row.balance + input.amount}
runtime:
  operations:
    app.refund: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    refund_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
