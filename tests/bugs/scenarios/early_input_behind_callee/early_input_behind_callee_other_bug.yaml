# The hold times out and is still on its way. The release overtakes it and finds no row, so a rejected order keeps its hold.
# expect stock.release/recoverability: not_proven
# expected failure: An early input is not found if the subscriber or the compensation does its write through a callee
services:
  shop:
    tables:
      decisions: {key: order_id, columns: {is_held: bool}, initial: absent, bookkeeping: true}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: stock.hold, values: {order_id: input.order_id}, on_timeout: [], reconciles: true, as: hold}
          - {insert: decisions, key: input.order_id, values: {is_held: hold.outcome == ok}, on_conflict: ignore}
          - {read: decisions, key: input.order_id, as: decision}
          - {if: decision.is_held, then: {return: ok}}
          - {call: gateway.release, values: {order_id: input.order_id}, compensates: hold}
          - {return: failed, rejected: true}
  gateway:
    operations:
      release:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: stock.release, values: {order_id: input.order_id}}
  stock:
    tables:
      holds: {key: order_id, columns: {status: [held, released]}, initial: absent}
    operations:
      hold:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: holds, key: input.order_id, values: {status: held}, on_conflict: ignore}
      release:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: holds, key: input.order_id, where: row.status == held, set: {status: released}}
