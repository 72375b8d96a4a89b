# Two on call, deferred.
# expect shop.w/race_freedom: not_proven
topics:
  jobs:
    fields: {d: string}
    identity: d
services:
  shop:
    tables:
      docs:
        key: d
        columns: {'on': bool}
        initial: present
    operations:
      w:
        request:
          fields: {d: string, other: string}
          identity: d
        steps:
        - {read: docs, key: input.other, as: r}
        - if: r.on
          then:
          - publish: jobs
            values: {d: input.d}
      j:
        subscribe: jobs
        steps:
        - update: docs
          key: input.d
          set: {'on': false}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.j: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
