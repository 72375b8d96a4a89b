# Control: both methods use one provider.
# expect shop.pay/race_freedom: disproven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      pay:
        request:
          fields:
            request_id: string
            order_id: string
            method: [card, bank]
          identity: request_id
        steps:
        - {read: payments, key: input.order_id, as: payment}
        - if: exists(payment)
          then:
          - {return: already_paid}
        - if: input.method == card
          then:
          - call: psp
            key: [card, input.order_id]
          else:
          - call: psp
            key: [bank, input.order_id]
        - {insert: payments, key: input.order_id}
runtime:
  operations:
    shop.pay: {routing: round_robin}
