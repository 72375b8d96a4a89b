# The control for: no step limits the rides of a pass, whose limit has a factor or a sum.
# expect pass/invariants: disproven
topics:
  purchases: {fields: {pass_id: string}, identity: pass_id}
  rides: {fields: {ride_id: string, pass_id: string}, identity: ride_id}
externals:
  carrier: {idempotency: by_key}
flows:
  pass:
    key: pass_id
    counters: [bought, used]
    invariant: row.used <= 2
    covers: carrier
services:
  passes:
    tables:
      passes: {key: pass_id, initial: absent}
    operations:
      buy:
        subscribe: purchases
        steps:
          - {insert: passes, key: input.pass_id, on_conflict: ignore, counts: {pass.bought: input.pass_id}}
      use:
        subscribe: rides
        steps:
          - {read: passes, key: input.pass_id, as: found}
          - {if: not exists(found), then: {fail: no_pass_yet}}
          - {call: carrier, key: input.ride_id, counts: {pass.used: input.pass_id}}
runtime:
  operations:
    passes.buy: {delivery: at_least_once}
    passes.use: {delivery: at_least_once}
