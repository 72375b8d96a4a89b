topics:
  orders:
    fields: {order_id: string, amount: int}
    identity: order_id

externals:
  card_processor: {idempotency: by_key}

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
