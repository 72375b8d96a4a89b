# The charge and the ledger each ask for the rate.
# expect shop.pay/recoverability: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  fx: {idempotency: read_only}
services:
  shop:
    tables:
      ledger:
        key: order_id
        columns: {rate: string}
        initial: absent
    operations:
      pay:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {call: fx, as: a}
        - call: psp
          key: input.order_id
          values: {rate: a.rate}
        - {call: fx, as: b}
        - insert: ledger
          key: input.order_id
          values: {rate: b.rate}
          on_conflict: ignore
