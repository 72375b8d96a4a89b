# expect s.a/race_freedom: not_proven
# A status is tested under a lock, and a job row is re-armed by an update; the poller debits later.
topics:
  a_events:
    fields: {id: string, c: string}
    identity: id
services:
  s:
    tables:
      t:
        key: c
        columns: {b: int}
        initial: present
      j:
        key: id
        columns:
          c: string
          st: [draft, due, done]
        initial: {st: draft}
    operations:
      a:
        subscribe: a_events
        steps:
        - transaction:
          - {read: t, key: input.c, for_update: true, as: r}
          - if: r.b >= 1
            then:
              update: j
              key: input.id
              where: row.st == draft
              set: {st: due, c: input.c}
      p:
        poll: {table: j, where: row.st == due}
        steps:
        - transaction:
          - update: j
            key: input.id
            where: row.st == due
            set: {st: done}
            as: u
          - if: u
            then:
              update: t
              key: input.c
              set: {b: row.b - 1}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.p: {routing: round_robin}
