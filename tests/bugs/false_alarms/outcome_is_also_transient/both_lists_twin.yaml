# A retry follows an outcome that is listed both as applied and as transient.
# The labels are model-labelled.
# expect s.h/recoverability: not_disproven
topics:
  t:
    fields: {oid: string}
    identity: oid
externals:
  carrier:
    idempotency: by_key
    once_per: oid
    outcomes: [ok, busy]
    transient_outcomes: busy
services:
  s:
    operations:
      h:
        subscribe: t
        steps:
        - {call: carrier, key: input.oid, as: c}
        - if: c.outcome == busy
          then: {fail: later}
runtime:
  operations:
    s.h: {delivery: at_least_once, routing: round_robin}
