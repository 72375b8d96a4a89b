# The relay publishes first, and the subscriber absorbs a repeat.
# expect intake.relay/recoverability: not_disproven
topics:
  pickup_requests: {fields: {pro_number: string}, identity: pro_number}
externals:
  ltl_carrier: {idempotency: by_key}
services:
  intake:
    tables:
      consignments: {key: pro_number, initial: absent}
      unsent: {key: pro_number, initial: absent}
    operations:
      submit:
        request: {fields: {pro_number: string}, identity: pro_number}
        steps:
          - transaction:
              - {insert: consignments, key: input.pro_number, on_conflict: ignore, as: accepted}
              - {if: accepted, then: {insert: unsent, key: input.pro_number}}
      relay:
        poll: {table: unsent}
        steps:
          - {publish: pickup_requests, values: {pro_number: input.pro_number}}
          - {delete: unsent, key: input.pro_number}
  pickups:
    operations:
      order:
        subscribe: pickup_requests
        steps: {call: ltl_carrier, key: input.pro_number}
runtime:
  operations:
    intake.submit: {routing: round_robin}
    intake.relay: {routing: round_robin}
    pickups.order: {delivery: at_least_once, routing: round_robin}
