# The corrected twin of retest_by_read_bug.yaml.
# expect billing.charge/race_freedom: proven
topics:
  checkouts:
    fields: {event_id: string, cart_id: string}
    identity: [event_id]
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      receipts:
        key: [cart_id]
        initial: absent
    operations:
      charge:
        subscribe: checkouts
        steps:
        - lock: cart
          key: input.cart_id
          lifetime: session
          steps:
          - {read: receipts, key: input.cart_id, as: receipt}
          - if: exists(receipt)
            then: {return: ok}
          - {call: psp, key: input.cart_id}
        - lock: cart
          key: input.cart_id
          lifetime: session
          steps:
          - {read: receipts, key: input.cart_id, as: again}
          - if: not exists(again)
            then: {insert: receipts, key: input.cart_id}
runtime:
  operations:
    billing.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    billing: {connection_loss: excluded}
