# expect s.a/race_freedom: not_proven
# Join by conditional writes on two tables in read committed; nobody ships.
topics:
  ship:
    fields: {o: string}
    identity: o
  a_events:
    fields: {o: string}
    identity: o
  b_events:
    fields: {o: string}
    identity: o
services:
  s:
    tables:
      p:
        key: o
        columns: {done: bool}
        initial: absent
      k:
        key: o
        columns: {done: bool}
        initial: absent
    operations:
      a:
        subscribe: a_events
        steps:
        - transaction:
          - insert: p
            key: input.o
            values: {done: false}
            on_conflict: ignore
            as: w
          - if: w
            then:
            - update: k
              key: input.o
              set: {done: true}
              as: u
            - if: u
              then:
                publish: ship
                outbox: x
                values: {o: input.o}
      b:
        subscribe: b_events
        steps:
        - transaction:
          - insert: k
            key: input.o
            values: {done: false}
            on_conflict: ignore
            as: w
          - if: w
            then:
            - update: p
              key: input.o
              set: {done: true}
              as: u
            - if: u
              then:
                publish: ship
                outbox: x
                values: {o: input.o}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
