# The webhook looks its order up by the provider's identifier, which is stored later.
# expect shop.confirm/recoverability: not_proven
topics:
  webhooks:
    fields: {payment_id: string}
    identity: payment_id
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      payments:
        key: payment_id
        columns: {order_id: string}
        initial: absent
      orders:
        key: order_id
        columns:
          status: [pending, paid]
        initial: {status: pending}
    operations:
      pay:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - {call: psp, key: input.order_id, as: payment}
        - insert: payments
          key: payment.id
          values: {order_id: input.order_id}
          on_conflict: ignore
      confirm:
        subscribe: webhooks
        steps:
        - {read: payments, key: input.payment_id, as: payment}
        - if: not exists(payment)
          then:
          - {return: unknown_payment}
        - update: orders
          key: payment.order_id
          set: {status: paid}
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
