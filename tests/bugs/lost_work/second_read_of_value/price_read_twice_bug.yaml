# Faulty: The charge and the ledger read the price separately, and a retry reads a new one.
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
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  app:
    tables:
      tariffs:
        key: [lane_id]
        columns: {price: int, version: int}
        initial: present
      ledger:
        key: [trip_id]
        columns: {amount: int}
        initial: absent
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
        - {read: tariffs, key: input.lane_id, as: p}
        - call: psp
          key: input.trip_id
          values: {amount: p.price}
        - {read: tariffs, key: input.lane_id, as: again}
        - insert: ledger
          key: input.trip_id
          values: {amount: again.price}
          on_conflict: ignore
runtime:
  operations:
    app.reprice: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.book: {routing: round_robin, delivery: at_least_once}
  topics:
    reprice_events: {ordering: none}
  externals:
    psp: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
