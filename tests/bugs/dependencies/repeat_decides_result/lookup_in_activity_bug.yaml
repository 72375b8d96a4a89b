# The repeat of the activity finds its own call, so the caller skips its call.
# expect w.run/recoverability: not_proven
externals:
  carrier: {idempotency: by_key, once_per: o}
  psp: {idempotency: by_key, once_per: o}
services:
  i:
    operations:
      pay:
        request:
          fields: {o: string}
          identity: [o]
        durable: true
        steps:
        - lock: l
          key: input.o
          lifetime: session
          steps:
          - {lookup: psp, key: input.o, as: l}
          - {call: psp, key: input.o}
        - if: exists(l)
          then: {return: again}
  w:
    operations:
      run:
        request:
          fields: {o: string}
          identity: [o]
        steps:
        - call: i.pay
          values: {o: input.o}
          as: h
        - if: h.outcome in (ok,)
          then: {call: carrier, key: input.o}
runtime:
  operations:
    i.pay: {routing: round_robin}
    w.run: {routing: round_robin}
