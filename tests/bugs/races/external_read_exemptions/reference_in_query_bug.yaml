# The query also has the order as a reference, but its answer is about the dock.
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
        - call: avail
          values: {dock: input.dock, ref: input.oid}
          as: a
        - if: a.outcome == taken
          then: {return: no_room}
        - call: book
          key: input.oid
          values: {dock: input.dock}
runtime:
  externals:
    avail: {dependent_answers: possible}
  operations:
    s.h: {delivery: at_least_once, routing: round_robin}
