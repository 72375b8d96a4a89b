# Two messages pass the check under the first lock, and both charge. The second lock only avoids a second row.
# expect billing.charge/race_freedom: not_proven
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
          - {call: psp, key: input.event_id}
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
