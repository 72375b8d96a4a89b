# The wallet and its fallback count in different rows, so the flow never sees both payments.
# expect checkout.pay/idempotency: not_proven
# expect sale/invariants: proven
topics:
  card_payments: {fields: {order_id: string, payment_id: string}, identity: payment_id}
externals:
  wallet: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  card: {idempotency: by_key}
flows:
  sale: {key: [method, order_id], counters: [paid], invariant: row.paid <= 1}
services:
  checkout:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - call: wallet
            key: input.order_id
            as: debit
            on_timeout: []
            reconciles: true
            counts: {sale.paid: [wallet, input.order_id]}
          - if: debit.outcome != ok
            then: {publish: card_payments, values: {order_id: input.order_id, payment_id: input.order_id}}
  cards:
    operations:
      pay:
        subscribe: card_payments
        steps: {call: card, key: input.order_id, counts: {sale.paid: [card, input.order_id]}}
runtime:
  operations:
    cards.pay: {delivery: at_least_once}
