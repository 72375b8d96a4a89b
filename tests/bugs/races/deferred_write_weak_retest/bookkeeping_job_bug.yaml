# The job table is bookkeeping.
# expect shop.w/race_freedom: not_proven
services:
  shop:
    tables:
      acc:
        key: a
        columns: {bal: int}
        initial: present
      jobs:
        key: id
        columns:
          a: string
          st: [due, done]
        initial: absent
        bookkeeping: true
    operations:
      w:
        request:
          fields: {id: string, a: string}
          identity: id
        steps:
        - transaction:
          - {read: acc, key: input.a, for_update: true, as: r}
          - if: r.bal >= 1
            then:
            - insert: jobs
              key: input.id
              values: {a: input.a, st: due}
              on_conflict: ignore
      p:
        poll: {table: jobs, where: row.st == due}
        steps:
        - transaction:
          - update: jobs
            key: input.id
            where: row.st == due
            set: {st: done}
            as: u
          - if: u
            then:
            - update: acc
              key: input.a
              set: {bal: row.bal - 1}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.p: {routing: round_robin}
