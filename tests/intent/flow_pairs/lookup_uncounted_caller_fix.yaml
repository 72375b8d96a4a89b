# A lookup finds the call of a service that counts nothing, and then grants a bonus beside the normal one.
# expect gifts/invariants: proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  fraud: {idempotency: none, once_per: step}
  vouchers: {idempotency: by_key}
flows:
  gifts: {key: order_id, counters: [granted], invariant: row.granted <= 1, covers: vouchers}
services:
  risk:
    operations:
      register: {subscribe: placed, steps: [{call: fraud, key: input.order_id}]}
  promotions:
    operations:
      grant:
        subscribe: placed
        steps:
          - {lookup: fraud, key: input.order_id, as: found}
          - {let: {known: exists(found)}}
          - {call: vouchers, key: [input.order_id], counts: {gifts.granted: input.order_id}}
runtime:
  operations:
    risk.register: {delivery: at_least_once}
    promotions.grant: {delivery: at_least_once}
