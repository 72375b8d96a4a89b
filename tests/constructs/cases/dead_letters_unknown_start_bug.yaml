# expect worker.handle/idempotency: not_proven
# No fact limits how long a dead letter waits.
topics:
  commands:
    fields: {command_id: string}
    identity: command_id
    messages: {ship: {address: string}, refund: {amount: int}}
  dead:
    fields: {command_id: string}
    identity: command_id
    messages: {ship: {address: string}, refund: {amount: int}}
externals:
  carrier: {idempotency: by_key, once_per: step}
  psp: {idempotency: by_key, once_per: step, retention: 24h}
services:
  worker:
    operations:
      handle:
        subscribe: {topic: commands, dead_letters: dead}
        steps:
          - if: input.message == ship
            then: {call: carrier, key: input.command_id}
            else: {call: psp, key: input.command_id, values: {amount: input.amount}}
      repair:
        subscribe: dead
        steps:
          - match: input.message
            cases:
              ship: [{call: carrier, key: input.command_id}]
              refund: [{call: psp, key: input.command_id, values: {amount: input.amount}}]
runtime:
  operations:
    worker.handle: {delivery: at_least_once, retry_window: 1h}
    worker.repair: {delivery: at_least_once, retry_window: 1h}
