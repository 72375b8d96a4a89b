# The consumer of the dead letters repeats the keyed call.
# expect sale/invariants: proven
topics:
  orders: {fields: {id: string}, identity: id}
  failed: {fields: {id: string}, identity: id}
externals:
  courier: {idempotency: by_key}
  psp: {idempotency: by_key}
flows:
  sale: {key: id, counters: [seen, shipped, refunded], final_state: row.seen == row.shipped + row.refunded}
services:
  depot:
    operations:
      ship:
        subscribe: {topic: orders, dead_letters: failed}
        counts: {sale.seen: input.id}
        steps: {call: courier, key: input.id, counts: {sale.shipped: input.id}}
  care:
    operations:
      resolve:
        subscribe: failed
        steps: {call: courier, key: input.id, counts: {sale.shipped: input.id}}
runtime:
  operations:
    depot.ship: {delivery: at_least_once, routing: round_robin}
    care.resolve: {delivery: at_least_once, routing: round_robin}
