# The repeat has another token, so the workflow takes its own claim for that of a rival.
# expect w.run/recoverability: not_proven
externals:
  carrier: {idempotency: by_key, once_per: o}
services:
  i:
    tables:
      h:
        key: o
        columns: {tok: string}
        initial: absent
    operations:
      hold:
        request:
          fields: {o: string}
          identity: [o]
        durable: true
        steps:
        - transaction:
          - let: {tok: fresh()}
          - insert: h
            key: input.o
            values: {tok: tok}
            on_conflict: ignore
        - {read: h, key: input.o, as: r}
        - if: r.tok != tok
          then: {return: taken}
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
    i.hold: {routing: round_robin, restarts: excluded}
    w.run: {routing: round_robin}
