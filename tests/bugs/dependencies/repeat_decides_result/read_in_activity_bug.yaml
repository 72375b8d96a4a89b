# The repeat of the activity finds its own row, so the caller skips its call.
# expect w.run/recoverability: not_proven
externals:
  carrier: {idempotency: by_key, once_per: o}
services:
  i:
    tables:
      h: {key: o, initial: absent}
    operations:
      hold:
        request:
          fields: {o: string}
          identity: [o]
        durable: true
        steps:
        - transaction:
          - {read: h, key: input.o, as: r}
          - {insert: h, key: input.o, on_conflict: ignore}
        - if: exists(r)
          then: {return: again}
  w:
    operations:
      run:
        request:
          fields: {o: string}
          identity: [o]
        steps:
        - call: i.hold
          values: {o: input.o}
          as: h
        - if: h.outcome == ok
          then: {call: carrier, key: input.o}
runtime:
  operations:
    i.hold: {routing: round_robin}
    w.run: {routing: round_robin}
