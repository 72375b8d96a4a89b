# The repair of: two claims of one order are filed on one topic, and the first payout crashes.
# expect psp/once_per: proven
topics:
  events: {fields: {event_id: string, claim_id: string, order_id: string, kind: [filed, approved]}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      claims: {key: claim_id, columns: {order_id: string}, initial: absent}
      paid: {key: order_id, columns: {claim_id: string}, initial: absent}
    operations:
      apply:
        subscribe: events
        steps:
          - {if: input.kind == filed, then: [{insert: claims, key: input.claim_id, values: {order_id: input.order_id}, on_conflict: ignore}, {return: ok}]}
          - {read: claims, key: input.claim_id, as: claim}
          - {if: not exists(claim), then: {return: unknown}}
          - lock: order
            key: claim.order_id
            lifetime: session
            steps:
              - {read: paid, key: claim.order_id, as: found}
              - {if: exists(found), then: {return: ok}}
              - {call: psp, key: claim.order_id, values: {order_id: claim.order_id}}
              - {insert: paid, key: claim.order_id, values: {claim_id: input.claim_id}, on_conflict: ignore}
runtime:
  operations:
    billing.apply: {delivery: at_least_once}
