# The booking times out, the lock ends, and the next input sees the dock as free.
# expect s.h/race_freedom: not_proven
topics:
  t:
    fields: {oid: string, dock: string}
    identity: oid
externals:
  avail:
    idempotency: read_only
    outcomes: [free, taken]
  book: {idempotency: by_key, once_per: step}
services:
  s:
    operations:
      h:
        subscribe: t
        steps:
        - lock: l
          key: input.dock
          lifetime: session
          steps:
          - call: avail
            values: {dock: input.dock}
            as: a
          - if: a.outcome == taken
            then: {return: no_room}
          - call: book
            key: input.oid
            values: {dock: input.dock}
runtime:
  externals:
    avail: {dependent_answers: possible}
    book: {late_calls: possible}
  operations:
    s.h: {delivery: at_least_once, routing: round_robin}
