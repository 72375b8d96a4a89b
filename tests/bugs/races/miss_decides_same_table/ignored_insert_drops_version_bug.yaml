# Version guard, else insert and ignore.
# expect shop.d/race_freedom: not_proven
topics:
  ch:
    fields: {id: string, a: string, v: sequence, x: string}
    identity: id
services:
  shop:
    tables:
      t:
        key: a
        columns: {v: int, x: string}
        initial: absent
    operations:
      d:
        subscribe: ch
        steps:
        - update: t
          key: input.a
          where: row.v < input.v
          set: {v: input.v, x: input.x}
          as: u
        - if: not u
          then:
          - insert: t
            key: input.a
            values: {v: input.v, x: input.x}
            on_conflict: ignore
runtime:
  operations:
    shop.d: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
