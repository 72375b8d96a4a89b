# The callee always returns the caller's own tok as winner, so the inverted test never calls the carrier.
# The label is model-labelled.
# expect exit: 3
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
          fields: {o: string, tok: string}
          identity: [o]
        steps:
        - insert: h
          key: input.o
          values: {tok: input.tok}
          on_conflict: ignore
        - {read: h, key: input.o, as: stored}
        - return: ok
          values: {winner: stored.tok}
  w:
    operations:
      run:
        request:
          fields: {o: string, tok: string}
          identity: [o]
        steps:
        - call: i.hold
          values: {o: input.o, tok: input.tok}
          as: h
        - if: not (h.winner == input.tok)
          then:
          - {call: carrier, key: input.o}
runtime:
  operations:
    i.hold: {routing: round_robin}
    w.run: {routing: round_robin}
