# The workflow records that its own claim was seen, so the caller skips its call.
# expect w.run/recoverability: not_proven
externals:
  carrier: {idempotency: by_key, once_per: o}
services:
  dd:
    tables:
      seen: {key: o, initial: absent, bookkeeping: true}
    operations:
      claim:
        request:
          fields: {o: string}
          identity: [o]
        steps:
        - {insert: seen, key: input.o, on_conflict: ignore, as: n}
        - if: not n
          then: {return: seen}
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
        - call: dd.claim
          values: {o: input.o}
          bookkeeping: true
          as: c
        - {insert: h, key: input.o, on_conflict: ignore}
        - if: c.outcome == seen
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
        - if: h.outcome in (ok,)
          then: {call: carrier, key: input.o}
runtime:
  operations:
    dd.claim: {routing: round_robin}
    i.hold: {routing: round_robin}
    w.run: {routing: round_robin}
