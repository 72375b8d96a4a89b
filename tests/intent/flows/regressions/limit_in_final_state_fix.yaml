# The repair of: the final state limits the rides, which can precede the purchase.
# expect pass/invariants: proven
topics:
  purchases: {fields: {pass_id: string}, identity: pass_id}
  rides: {fields: {ride_id: string, pass_id: string}, identity: ride_id}
flows:
  pass: {key: pass_id, counters: [bought, bonus, used], final_state: row.used <= 2 * row.bought}
services:
  passes:
    tables:
      passes: {key: pass_id, columns: {remaining: int}, initial: absent}
      rides: {key: ride_id, initial: absent}
    operations:
      buy:
        subscribe: purchases
        steps:
          - {insert: passes, key: input.pass_id, values: {remaining: 2}, on_conflict: ignore, counts: {pass.bought: input.pass_id, pass.bonus: input.pass_id}}
      use:
        subscribe: rides
        steps:
          - transaction:
              - {insert: rides, key: input.ride_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: passes, key: input.pass_id, where: row.remaining > 0, set: {remaining: row.remaining - 1}, counts: {pass.used: input.pass_id}}}
runtime:
  operations:
    passes.buy: {delivery: at_least_once}
    passes.use: {delivery: at_least_once}
  services:
    passes: {lock_wait: bounded}
