# Two topics have the order as their identity. The handler of `paid` finds the inbox row of `placed`.
# expect shop.ship/recoverability: not_proven
# expected failure: Two subscribers that share an inbox each lose half of the messages, and both are proven recoverable
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: order_id, bookkeeping: true, initial: absent}
    operations:
      charge:
        subscribe: placed
        steps:
          - {call: psp, key: input.order_id}
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: paid, outbox: events, values: {order_id: input.order_id}}}
      ship:
        subscribe: paid
        steps:
          - {read: inbox, key: input.order_id, as: seen}
          - {if: exists(seen), then: {return: ok}}
          - {call: carrier, key: input.order_id}
          - {insert: inbox, key: input.order_id, on_conflict: ignore}
runtime:
  operations:
    shop.charge: {delivery: at_least_once}
    shop.ship: {delivery: at_least_once}
