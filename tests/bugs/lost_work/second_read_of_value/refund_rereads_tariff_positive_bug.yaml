# Faulty: With positive prices: A cancellation credits the current tariff, and the booking debited an earlier one.
# expect app.book/recoverability: not_proven
topics:
  reprice_events:
    fields:
      event_id: string
      lane_id: string
      price:
        int: {min: 1}
      version: sequence
    identity: [event_id]
  book_events:
    fields: {trip_id: string, lane_id: string, wallet_id: string}
    identity: [trip_id]
externals:
  card:
    idempotency: by_key
    outcomes: [ok, declined]
    failed_outcomes: [declined]
services:
  app:
    tables:
      tariffs:
        key: [lane_id]
        columns:
          price:
            int: {min: 1}
          version: int
        initial: present
      wallets:
        key: [wallet_id]
        columns: {balance: int}
        initial: present
      sagas:
        key: [trip_id]
        columns:
          price:
            int: {min: 1}
          is_undone: bool
        initial: absent
        bookkeeping: true
    operations:
      reprice:
        subscribe: reprice_events
        steps:
        - update: tariffs
          key: input.lane_id
          where: row.version < input.version
          set: {price: input.price, version: input.version}
      book:
        subscribe: book_events
        steps:
        - transaction:
          - {read: tariffs, key: input.lane_id, for_update: true, as: t}
          - insert: sagas
            key: input.trip_id
            values: {price: t.price, is_undone: false}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: wallets
              key: input.wallet_id
              set: {balance: row.balance - t.price}
              as: debit
        - {call: card, key: input.trip_id, as: c}
        - if: c.outcome == declined
          then:
          - transaction:
            - {read: sagas, key: input.trip_id, for_update: true, as: s}
            - if: s.is_undone
              then:
              - {return: ok}
            - update: sagas
              key: input.trip_id
              set: {is_undone: true}
            - update: wallets
              key: input.wallet_id
              set: {balance: row.balance + t.price}
              compensates: debit
runtime:
  operations:
    app.reprice: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.book: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    reprice_events: {ordering: none}
    book_events: {ordering: none}
  externals:
    card: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
