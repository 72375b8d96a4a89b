# Faulty: A payout sends the balance that it read, and then moves the current balance to `paid`.
# expect app.payout/race_freedom: not_proven
topics:
  payouts:
    fields: {payout_id: string, amount: int}
    identity: [payout_id]
  sale_events:
    fields: {sale_id: string, merchant_id: string}
    identity: [sale_id]
services:
  app:
    tables:
      merchants:
        key: [merchant_id]
        columns: {earned: int, paid: int}
        initial: present
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      sale:
        subscribe: sale_events
        steps:
        - transaction:
          - insert: inbox
            key: [sale, input.sale_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: merchants
            key: input.merchant_id
            set: {earned: row.earned + 1}
      payout:
        request:
          fields: {payout_id: string, merchant_id: string}
          identity: [payout_id]
        steps:
        - lock: payout
          key: input.merchant_id
          lifetime: session
          steps:
          - transaction:
            - insert: inbox
              key: [payout, input.payout_id]
              on_conflict: ignore
              as: is_first
            - if: not is_first
              then:
              - {return: ok}
            - {read: merchants, key: input.merchant_id, as: m}
            - publish: payouts
              outbox: events
              values: {payout_id: input.payout_id, amount: m.earned - m.paid}
            - update: merchants
              key: input.merchant_id
              set: {paid: row.earned}
runtime:
  operations:
    app.sale: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.payout: {routing: round_robin, delivery: at_least_once}
  topics:
    payouts: {ordering: none}
    sale_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
