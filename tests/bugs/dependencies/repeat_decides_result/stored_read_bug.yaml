# The repeat stores that the row existed, so the caller skips its call.
# expect w.run/recoverability: not_proven
externals:
  carrier: {idempotency: by_key, once_per: o}
services:
  i:
    tables:
      h: {key: o, initial: absent}
      res:
        key: o
        columns: {was: bool}
        initial: absent
        bookkeeping: true
    operations:
      hold:
        request:
          fields: {o: string}
          identity: [o]
        steps:
        - transaction:
          - {read: h, key: input.o, as: r}
          - {insert: h, key: input.o, on_conflict: ignore}
        - insert: res
          key: input.o
          values: {was: exists(r)}
          on_conflict: ignore
        - {read: res, key: input.o, as: s}
        - if: s.was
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
