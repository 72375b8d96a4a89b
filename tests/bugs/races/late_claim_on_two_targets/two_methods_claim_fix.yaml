# The claim stores the method before the charge.
# expect shop.pay/race_freedom: proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      payments:
        key: order_id
        columns:
          method: [card, bank]
        initial: absent
    operations:
      pay:
        request:
          fields:
            request_id: string
            order_id: string
            method: [card, bank]
          identity: request_id
        steps:
        - insert: payments
          key: input.order_id
          values: {method: input.method}
          on_conflict: ignore
        - {read: payments, key: input.order_id, as: payment}
        - if: payment.method != input.method
          then:
          - {return: already_paid}
        - if: input.method == card
          then:
          - {call: psp, key: input.order_id}
          else:
          - {call: bank, key: input.order_id}
runtime:
  operations:
    shop.pay: {routing: round_robin}
