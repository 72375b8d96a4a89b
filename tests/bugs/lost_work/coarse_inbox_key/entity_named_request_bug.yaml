# The inbox key is the order, so its second refund request is not credited.
# expect app.refund/recoverability: not_proven
topics:
  refund_events:
    fields:
      refund_request_id: string
      order_id: string
      account_id: string
      amount:
        int: {min: 1}
    identity: [refund_request_id]
services:
  app:
    tables:
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      refund:
        subscribe: refund_events
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + input.amount}
runtime:
  operations:
    app.refund: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    refund_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
