# expect c.b/race_freedom: not_proven
# Thin event in one service: read the source, store the copy.
topics:
  e:
    fields: {id: string, c: string}
    identity: id
  put_events:
    fields: {id: string, c: string, seq: sequence, addr: string}
    identity: id
services:
  c:
    tables:
      t:
        key: c
        columns: {addr: string, v: int}
        initial: present
      cp:
        key: c
        columns: {addr: string}
        initial: present
      ib: {key: id, bookkeeping: true, initial: absent}
    operations:
      put:
        subscribe: put_events
        steps:
        - transaction:
          - update: t
            key: input.c
            where: row.v < input.seq
            set: {addr: input.addr, v: input.seq}
            as: u
          - if: u
            then:
              publish: e
              outbox: x
              values: {id: input.id, c: input.c}
      b:
        subscribe: e
        steps:
        - {read: t, key: input.c, as: q}
        - transaction:
          - {insert: ib, key: input.id, on_conflict: ignore, as: w}
          - if: w
            then:
              update: cp
              key: input.c
              set: {addr: q.addr}
runtime:
  operations:
    c.put: {delivery: at_least_once, routing: round_robin}
    c.b: {delivery: at_least_once, routing: round_robin}
