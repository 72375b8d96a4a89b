# The charge is applied after the lookup that missed it. Each later attempt then refunds it without a key.
# expect shop.pay/idempotency: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  refunds: {idempotency: none}
services:
  shop:
    tables:
      failures: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {order_id: string, account: string}, identity: order_id}
        steps:
          - {read: failures, key: input.order_id, as: failure}
          - if: exists(failure)
            then:
              - {lookup: psp, key: input.order_id, as: found}
              - {if: found.account == input.account, then: {call: refunds}}
              - {fail: the order has failed}
          - call: psp
            key: input.order_id
            on_timeout:
              - {lookup: psp, key: input.order_id, as: probe}
              - {if: not exists(probe), then: {insert: failures, key: input.order_id, on_conflict: ignore}}
              - {fail: the charge has timed out}
runtime:
  operations: {shop.pay: {routing: {key: order_id}, pool: w}}
  pools: {w: {concurrency: 1, handoff: exclusive}}
