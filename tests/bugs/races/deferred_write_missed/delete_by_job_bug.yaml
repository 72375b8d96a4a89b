# Delete of empty group is queued, a member joins.
# expect shop.w/race_freedom: not_proven
topics:
  jobs:
    fields: {g: string}
    identity: g
services:
  shop:
    tables:
      groups:
        key: g
        columns: {size: int}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      w:
        request:
          fields: {g: string}
          identity: g
        steps:
        - {read: groups, key: input.g, as: r}
        - if: r.size == 0
          then:
          - publish: jobs
            values: {g: input.g}
      j:
        subscribe: jobs
        steps:
        - {delete: groups, key: input.g}
      join:
        request:
          fields: {id: string, g: string}
          identity: id
        steps:
        - transaction:
          - {insert: inbox, key: input.id, on_conflict: ignore, as: n}
          - if: n
            then:
            - update: groups
              key: input.g
              set: {size: row.size + 1}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.j: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.join: {routing: round_robin}
