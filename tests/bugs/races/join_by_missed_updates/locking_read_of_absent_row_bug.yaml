# expect s.a/race_freedom: disproven
# Join with FOR UPDATE on the absent row of the other side.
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
      p: {key: o, initial: absent}
      k: {key: o, initial: absent}
    operations:
      a:
        subscribe: a_events
        steps:
        - transaction:
          - {insert: p, key: input.o, on_conflict: ignore, as: w}
          - {read: k, key: input.o, for_update: true, as: r}
          - if: w and exists(r)
            then:
              publish: ship
              outbox: x
              values: {o: input.o}
      b:
        subscribe: b_events
        steps:
        - transaction:
          - {insert: k, key: input.o, on_conflict: ignore, as: w}
          - {read: p, key: input.o, for_update: true, as: r}
          - if: w and exists(r)
            then:
              publish: ship
              outbox: x
              values: {o: input.o}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
