# The release overtakes the hold that timed out, and only records itself. The rejected order keeps its hold.
# expect stock.release/recoverability: not_proven
# expected failure: Any other step of a handler hides its early input, such as a refund beside the cancellation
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
          - {call: stock.release, values: {order_id: input.order_id}, compensates: hold}
          - {return: failed, rejected: true}
  stock:
    tables:
      holds: {key: order_id, columns: {status: [held, released]}, initial: absent}
      releases: {key: order_id, initial: absent}
    operations:
      hold:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: holds, key: input.order_id, values: {status: held}, on_conflict: ignore}
      release:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: releases, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: holds, key: input.order_id, where: row.status == held, set: {status: released}}}
runtime:
  operations:
    stock.release: {early_inputs: possible}
