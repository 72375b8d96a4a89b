# The caller passes on the outcome `timeout`, which the callee's type lacks. The callee then has no
# key for the refund, and refunds again on each repeat.
# expect ledger.settle/idempotency: not_proven
# expect checkout.pay/idempotency: not_proven
# expected failure: A sender can send a value outside a field's list type, and the receiver is proven without that value
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  bank: {idempotency: by_key}
services:
  checkout:
    tables:
      payments: {key: order_id, columns: {outcome: [ok, declined, timeout]}, initial: present}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: payments, key: input.order_id, as: payment}
          - {call: ledger.settle, values: {order_id: input.order_id, outcome: payment.outcome}}
  ledger:
    operations:
      settle:
        request: {fields: {order_id: string, outcome: [ok, declined]}, identity: order_id}
        steps:
          - match: input.outcome
            cases:
              ok: {let: {reference: input.order_id}}
              declined: {return: ok}
          - {call: bank, key: reference}
