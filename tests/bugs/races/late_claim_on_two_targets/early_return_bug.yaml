# The card branch returns, so the bank is its alternative.
# expect shop.pay/race_freedom: disproven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string, has_card: bool}, identity: request_id}
        steps:
          - {read: payments, key: input.order_id, as: payment}
          - {if: exists(payment), then: {return: ok}}
          - if: input.has_card
            then:
              - {call: psp, key: input.order_id}
              - {insert: payments, key: input.order_id}
              - {return: ok}
          - {call: bank, key: input.order_id}
          - {insert: payments, key: input.order_id}
runtime: {operations: {shop.pay: {routing: round_robin}}}
