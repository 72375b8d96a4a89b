# Two handlers book one dock under different locks.
# expect s.h/race_freedom: not_proven
topics:
  t:
    fields: {oid: string, dock: string}
    identity: oid
  u:
    fields: {rid: string, dock: string}
    identity: rid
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
            key: [o, input.oid]
            values: {dock: input.dock}
      g:
        subscribe: u
        steps:
        - lock: other
          key: input.dock
          lifetime: session
          steps:
          - call: avail
            values: {dock: input.dock}
            as: a
          - if: a.outcome == taken
            then: {return: no_room}
          - call: book
            key: [r, input.rid]
            values: {dock: input.dock}
runtime:
  externals:
    avail: {dependent_answers: possible}
    book: {late_calls: excluded}
  services:
    s: {connection_loss: excluded}
  operations:
    s.h: {delivery: at_least_once, routing: round_robin}
    s.g: {delivery: at_least_once, routing: round_robin}
