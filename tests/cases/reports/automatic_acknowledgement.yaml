# The broker forgets a message before its handler has started the server.
# expect launcher.spin_up/recoverability: disproven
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
    launcher.spin_up: {preset: {broker: rabbitmq, acknowledge: automatic}}
