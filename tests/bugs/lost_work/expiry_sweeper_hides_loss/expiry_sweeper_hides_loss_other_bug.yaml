# A crash after the insert loses the required charge.
# expect shop.hold/recoverability: not_proven
# expected failure: A sweeper that expires rows as `abandoned` switches off the test for lost work in the operation that creates them
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      holds: {key: order_id, initial: absent}
    operations:
      hold:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: holds, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {call: psp, key: input.order_id, required: true}}
        requires: {idempotency: false}
      expire:
        poll: {table: holds, where: expired()}
        steps:
          - {delete: holds, key: input.order_id}
          - {return: expired, abandoned: true}
runtime:
  operations:
    shop.hold: {routing: round_robin}
    shop.expire: {routing: round_robin}
