# The order's identifier is an integer, but no amount that the provider could refuse.
# expect s.h/race_freedom: not_proven
topics:
  t:
    fields: {oid: int, dock: string}
    identity: oid
externals:
  avail:
    idempotency: read_only
    outcomes: [free, taken]
  book:
    idempotency: by_key
    once_per: step
    outcomes: [ok, invalid]
    failed_outcomes: invalid
services:
  s:
    operations:
      h:
        subscribe: t
        steps:
        - call: avail
          values: {dock: input.dock}
          as: a
        - if: a.outcome == taken
          then: {return: no_room}
        - call: book
          key: input.oid
          values: {oid: input.oid, dock: input.dock}
          as: b
        - if: b.outcome == invalid
          then: {return: invalid}
runtime:
  externals:
    avail: {dependent_answers: possible}
  operations:
    s.h: {delivery: at_least_once, routing: round_robin}
