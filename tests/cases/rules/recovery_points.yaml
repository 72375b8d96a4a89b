# The first commit stores a decision, and each later one advances the stage that a peer waits for.
# expect shop.process/idempotency: proven
# expect shop.process/recoverability: proven
# expect shop.process/race_freedom: proven
# expect shop.process/result_replay: proven
# expect shop.settle/recoverability: proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      progress: {key: id, columns: {stage: [decided, booked, done, settled, refused], fee: int}, initial: absent}
      orders: {key: key, columns: {stock: int}}
      history: {key: key, unique: false, initial: absent}
    operations:
      process:
        request: {fields: {id: string, key: string}, identity: id}
        requires: {result_replay: true}
        steps:
          - transaction:
              - {insert: progress, key: input.id, values: {stage: decided}, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {read: orders, key: input.key, for_update: true, as: order}
                  - if: not exists(order) or order.stock <= 0
                    then: [{update: progress, key: input.id, set: {stage: refused}}, {return: refused}]
                  - {update: progress, key: input.id, set: {fee: order.stock}}
                  - {update: orders, key: input.key, set: {stock: row.stock - 1}}
          - {read: progress, key: input.id, as: stored}
          - {if: stored.stage == refused, then: [{return: refused}]}
          - if: stored.stage == decided
            then:
              - {if: stored.fee + 1 > 5, then: [{call: psp, key: [book, input.id]}]}
              - transaction:
                  - {update: progress, key: input.id, where: row.stage == decided, set: {stage: booked}, as: is_booked}
                  - {if: is_booked, then: [{insert: history, key: input.key}]}
          - {read: progress, key: input.id, as: later}
          - if: later.stage == booked
            then:
              - {call: psp, key: [finish, input.id]}
              - transaction:
                  - {update: progress, key: input.id, where: row.stage == booked, set: {stage: done}, as: is_done}
                  - {if: is_done, then: [{insert: history, key: input.key}]}
      settle:
        request: {fields: {id: string, key: string}, identity: id}
        steps: [{update: progress, key: input.key, where: row.stage == done, set: {stage: settled}}]
