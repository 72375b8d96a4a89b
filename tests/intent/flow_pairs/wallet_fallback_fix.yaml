# After a wallet timeout marked reconciles, the bug asks for a card payment.
# expect sale/invariants: proven
topics:
  card_payments: {fields: {order_id: string}, identity: order_id}
externals:
  wallet: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  card: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [paid], invariant: row.paid <= 1, covers: [wallet, card]}
services:
  checkout:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: wallet, key: input.order_id, as: debit, counts: {sale.paid: input.order_id}}
          - {if: debit.outcome != ok, then: [{publish: card_payments, values: {order_id: input.order_id}}]}
  cards:
    operations:
      pay: {subscribe: card_payments, steps: [{call: card, key: input.order_id, counts: {sale.paid: input.order_id}}]}
runtime:
  operations:
    cards.pay: {delivery: at_least_once}
