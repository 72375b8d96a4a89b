# Releases lower the stored sum, so its later values include some that no counts explain.
flows:
  d:
    key: acct
    counters: [out, back]
    invariant: row.out <= row.back + 100
services:
  w:
    tables:
      a:
        key: acct
        columns: {n: int}
        initial: {n: 0}
      h:
        key: id
        columns: {acct: string, amount: int, live: bool}
        initial: absent
      inbox: {key: id, bookkeeping: true, initial: absent}
    operations:
      spend:
        request:
          fields:
            id: string
            acct: string
            amount:
              int: {min: 1}
          identity: [id]
        steps:
        - transaction:
          - {insert: inbox, key: input.id, on_conflict: ignore, as: n}
          - if: not n
            then: {return: ok}
          - update: a
            key: input.acct
            where: row.n + input.amount <= 100
            set: {n: row.n + input.amount}
            as: w
          - if: w
            then:
              insert: h
              key: input.id
              values: {acct: input.acct, amount: input.amount, live: true}
              counts:
                d.out: {key: input.acct, amount: input.amount}
      free:
        subscribe: cancel
        steps:
        - transaction:
          - {read: h, key: input.id, for_update: true, as: r}
          - if: not exists(r)
            then: {fail: later}
          - update: h
            key: input.id
            where: row.live
            set: {live: false}
            as: w
            counts:
              d.back: {key: r.acct, amount: r.amount}
          - if: w
            then:
              update: a
              key: r.acct
              set: {n: row.n - r.amount}
topics:
  cancel:
    fields: {ev: string, id: string}
    identity: [ev]
runtime:
  operations:
    w.spend: {routing: round_robin}
    w.free: {routing: round_robin, delivery: at_least_once}
