# The two operations take locks with different names, and their calls for one vessel interleave.
# expect berths.move/serialization: not_proven
# expected failure: An operation that takes the wrong lock, or none, drops out of the check, so `serialization` is proven
externals:
  terminal: {idempotency: by_key}
services:
  berths:
    operations:
      move:
        request: {fields: {move_id: string, vessel_id: string}, identity: move_id}
        steps:
          - lock: vessel
            key: input.vessel_id
            lifetime: session
            steps:
              - {call: terminal, key: [release, input.move_id], values: {action: release}}
              - {call: terminal, key: [assign, input.move_id], values: {action: assign}}
        requires: {serialization: {key: vessel_id}}
      evict:
        request: {fields: {evict_id: string, vessel_id: string}, identity: evict_id}
        steps:
          - lock: ship
            key: input.vessel_id
            lifetime: session
            steps:
              - {call: terminal, key: [eject, input.evict_id], values: {action: release}}
              - {call: terminal, key: [anchor, input.evict_id], values: {action: assign}}
        requires: {serialization: {key: vessel_id}}
runtime:
  services:
    berths: {connection_loss: excluded}
  externals:
    terminal: {late_calls: excluded}
  operations:
    berths.move: {routing: round_robin}
    berths.evict: {routing: round_robin}
