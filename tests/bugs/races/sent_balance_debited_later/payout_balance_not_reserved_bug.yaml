# Faulty: Two payouts each send the whole balance, which is debited on confirmation.
# expect app.payout/race_freedom: not_proven
topics:
  payouts:
    fields: {payout_id: string, merchant_id: string, amount: int}
    identity: [payout_id]
  paid:
    fields: {payout_id: string, merchant_id: string, amount: int}
    identity: [payout_id]
externals:
  bank: {idempotency: by_key}
services:
  app:
    tables:
      merchants:
        key: [merchant_id]
        columns: {balance: int}
        initial: present
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      payout:
        request:
          fields: {payout_id: string, merchant_id: string}
          identity: [payout_id]
        steps:
        - transaction:
          - insert: inbox
            key: [payout, input.payout_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - {read: merchants, key: input.merchant_id, for_update: true, as: m}
          - publish: payouts
            outbox: events
            values: {payout_id: input.payout_id, merchant_id: input.merchant_id, amount: m.balance}
      confirm:
        subscribe: paid
        steps:
        - transaction:
          - insert: inbox
            key: [confirm, input.payout_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: merchants
            key: input.merchant_id
            set: {balance: row.balance - input.amount}
  bank:
    tables: {}
    operations:
      send:
        subscribe: payouts
        steps:
        - call: bank
          key: input.payout_id
          values: {amount: input.amount}
        - publish: paid
          values: {payout_id: input.payout_id, merchant_id: input.merchant_id, amount: input.amount}
runtime:
  operations:
    app.payout: {routing: round_robin, delivery: at_least_once}
    app.confirm: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    bank.send: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    payouts: {ordering: none}
    paid: {ordering: none}
  externals:
    bank: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
    bank: {lock_wait: bounded, connection_loss: possible}
