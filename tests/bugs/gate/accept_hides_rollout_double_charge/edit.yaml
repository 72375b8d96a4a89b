# The base accepts one rare duplicate: a redrive after the provider has forgotten the key. The edit
# changes the key, so each order that is retried during the deployment is charged twice, within
# seconds.
# expect exit: 1
externals:
  psp: {idempotency: by_key, once_per: step, retention: 24h}
services:
  billing:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: [capture, input.order_id]}
        accept:
          - requirement: idempotency
            target: psp
            kind: duplicate-work
            reason: A redrive after more than a day is reconciled by hand.
runtime:
  operations:
    billing.charge: {retry_window: 30d}
