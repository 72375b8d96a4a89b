# Correct counterpart of: The payee is screened, changed, read again and paid.
# expect app.pay/recoverability: proven
topics:
  payouts:
    fields: {payout_id: string, iban: string}
    identity: [payout_id]
  change_events:
    fields: {event_id: string, payee_id: string, iban: string, version: sequence}
    identity: [event_id]
  pay_events:
    fields: {payout_id: string, payee_id: string}
    identity: [payout_id]
externals:
  sanctions:
    idempotency: read_only
    outcomes: [clear, hit]
services:
  app:
    tables:
      payees:
        key: [payee_id]
        columns: {iban: string, version: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      change:
        subscribe: change_events
        steps:
        - update: payees
          key: input.payee_id
          where: row.version < input.version
          set: {iban: input.iban, version: input.version}
      pay:
        subscribe: pay_events
        steps:
        - transaction:
          - {insert: inbox, key: input.payout_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - {read: payees, key: input.payee_id, as: first}
          - call: sanctions
            values: {iban: first.iban}
            as: s
          - if: s.outcome == clear
            then:
            - publish: payouts
              outbox: events
              values: {payout_id: input.payout_id, iban: first.iban}
runtime:
  operations:
    app.change: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.pay: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    payouts: {ordering: none}
    change_events: {ordering: none}
    pay_events: {ordering: none}
  externals:
    sanctions: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
