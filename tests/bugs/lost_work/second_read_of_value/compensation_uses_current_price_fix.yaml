# Correct counterpart of: The refund uses the current price, and the charge the earlier one.
# expect app.book/recoverability: proven
topics:
  reprice_events:
    fields:
      event_id: string
      lane_id: string
      price:
        int: {min: 1}
      version: sequence
    identity: [event_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  refunds: {idempotency: by_key, on_mismatch: replay}
  card:
    idempotency: by_key
    outcomes: [ok, declined]
    failed_outcomes: [declined]
services:
  app:
    tables:
      tariffs:
        key: [lane_id]
        columns: {price: int, version: int}
        initial: present
      prices:
        key: [trip_id]
        columns: {price: int}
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
        request:
          fields: {trip_id: string, lane_id: string}
          identity: [trip_id]
        steps:
        - {read: tariffs, key: input.lane_id, as: t}
        - insert: prices
          key: input.trip_id
          values: {price: t.price}
          on_conflict: ignore
        - {read: prices, key: input.trip_id, as: p}
        - call: psp
          key: input.trip_id
          values: {amount: p.price}
          as: charge
        - {call: card, key: input.trip_id, as: c}
        - if: c.outcome == declined
          then:
          - call: refunds
            key: input.trip_id
            values: {amount: p.price}
            compensates: charge
          - {return: failed, rejected: true}
runtime:
  operations:
    app.reprice: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.book: {routing: round_robin, delivery: at_least_once}
  topics:
    reprice_events: {ordering: none}
  externals:
    psp: {late_calls: possible}
    refunds: {late_calls: possible}
    card: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
