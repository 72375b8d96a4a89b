# One subscriber handles both types, so a refunded order is shipped.
# expect sale/invariants: disproven
topics:
  commands: {fields: {id: string}, identity: [id, message], messages: {ship: {count: int}, refund: {reason: string}}}
externals:
  courier: {idempotency: by_key}
  psp: {idempotency: by_key, outcomes: [ok, review]}
flows:
  sale: {key: id, counters: [seen, shipped, refunded], final_state: row.seen == row.shipped + row.refunded}
services:
  shop:
    operations:
      order:
        request: {fields: {id: string, is_valid: bool}, identity: id}
        counts: {sale.seen: input.id}
        steps:
          - if: input.is_valid
            then: {publish: commands, message: ship, values: {id: input.id, count: 1}}
            else: {publish: commands, message: refund, values: {id: input.id, reason: invalid}}
  depot:
    operations:
      ship:
        subscribe: commands
        steps: {call: courier, key: input.id, counts: {sale.shipped: input.id}}
      refund:
        subscribe: {topic: commands, messages: refund}
        steps: {call: psp, key: input.id, counts: {sale.refunded: input.id}}
runtime:
  operations:
    shop.order: {routing: round_robin}
    depot.ship: {delivery: at_least_once, routing: round_robin}
    depot.refund: {delivery: at_least_once, routing: round_robin}
