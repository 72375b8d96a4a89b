# A cancellation falls between the capture and its record, so the payment is never recorded.
# expect shop.pay/recoverability: not_proven
externals:
  captures: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: intent_id, columns: {status: [new, pending, paid, cancelled]}, initial: {status: new}}
    operations:
      pay:
        request: {fields: {intent_id: string}, identity: intent_id}
        steps:
          - {update: orders, key: input.intent_id, set: {status: pending}}
          - {call: captures, key: input.intent_id}
          - {update: orders, key: input.intent_id, where: row.status == pending, set: {status: paid}}
      cancel:
        request: {fields: {intent_id: string}, identity: intent_id}
        steps: {update: orders, key: input.intent_id, set: {status: cancelled}}
