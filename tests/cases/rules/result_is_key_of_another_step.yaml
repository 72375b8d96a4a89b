# The result of one call can be the key that another input sends in the other step.
# expect billing.charge/recoverability: disproven
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      payments: {key: request_id}
    operations:
      charge:
        request:
          fields: {request_id: string}
          identity: request_id
        steps:
        - {call: psp, key: input.request_id, as: charge}
        - read: payments
          key: [input.request_id]
          as: payment
        - if: exists(payment)
          then:
          - {call: psp, key: charge.id, as: capture}
          - if: capture.id != fresh()
            then: []
