# A payment handler with a common bug: it records the payment only after it has charged the card.
# If the handler crashes between the two steps, the broker delivers the order again, and the card
# is charged twice.
#
# To fix it, add `key: input.order_id` to the call, so that the provider can deduplicate.
#
# expect billing.charge/idempotency: disproven
# expect billing.charge/recoverability: proven
topics:
  orders:
    fields: {order_id: string, amount: int}
    identity: order_id

externals:
  card_processor: {idempotency: by_key, once_per: step}

services:
  billing:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      charge:
        subscribe: orders
        steps:
          - {read: payments, key: input.order_id, as: payment}
          - if: not exists(payment)
            then:
              - {call: card_processor, values: {amount: input.amount}}
              - {insert: payments, key: input.order_id, on_conflict: ignore}

runtime:
  operations:
    billing.charge: {delivery: at_least_once}
