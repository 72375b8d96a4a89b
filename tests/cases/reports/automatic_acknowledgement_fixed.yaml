# The handler acknowledges at its end, and requeues after a failure.
# expect launcher.spin_up/idempotency: proven
# expect launcher.spin_up/race_freedom: proven
# expect launcher.spin_up/recoverability: proven
topics:
  spin_ups: {fields: {instance_id: string, map_name: string}, identity: instance_id}
externals:
  cluster: {idempotency: by_key}
services:
  launcher:
    operations:
      spin_up:
        subscribe: spin_ups
        steps:
          - {call: cluster, key: input.instance_id, values: {map_name: input.map_name}}
runtime:
  operations:
    launcher.spin_up: {preset: {broker: rabbitmq, acknowledge: after_handler, on_failure: retry}}
