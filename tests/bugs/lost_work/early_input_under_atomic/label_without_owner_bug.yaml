# An early input sends a column that is still null.
# expect app.h/recoverability: unknown
topics:
  t:
    fields: {event_id: string, seat_id: string}
    identity: [event_id]
  u:
    fields: {seat_id: string, user_id: string}
    identity: [seat_id]
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  app:
    tables:
      seats:
        key: [seat_id]
        columns:
          owner: {optional: string}
        initial:
          owner: [null]
    operations:
      h:
        subscribe: t
        steps:
        - read: seats
          as: s
          key: [input.seat_id]
        - call: carrier
          key: [input.event_id]
          values: {owner: s.owner}
        requires: {recoverability: atomic}
      g:
        subscribe: u
        steps:
        - update: seats
          set: {owner: input.user_id}
          key: [input.seat_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.g: {routing: round_robin, delivery: at_least_once}
