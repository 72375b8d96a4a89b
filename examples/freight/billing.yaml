# Charges each order once, and announces the payment.
services:
  billing:
    tables:
      payments: {key: order_id, columns: {payment_id: string}, initial: absent}
    operations:
      charge:
        subscribe: orders_placed
        steps:
          # Every attempt sends the same key and values, so the provider charges once.
          - call: card_processor
            key: input.order_id
            values: {amount: input.amount}
            as: payment
            counts: {fulfilment.charged: input.order_id}
          - if: payment.outcome == declined
            then:
              - return: declined
          - transaction:
              - insert: payments
                key: input.order_id
                values: {payment_id: payment.id}
                on_conflict: ignore
                as: inserted
              - if: inserted
                then:
                  - {publish: orders_paid, outbox: events, values: {order_id: input.order_id}}

runtime:
  operations:
    # Without these settings the broker might drop a message, and recoverability would be unknown.
    billing.charge:
      preset: {broker: sqs_standard, acknowledge: after_handler, on_failure: redrive}
      retry_window: 4d # Dead letters are sent again before the provider forgets their keys.
