# `enable` puts `on`. Another service's poller puts `off`, and a retry of `enable` puts `on` again.
# expect rollout.enable/idempotency: not_proven
externals:
  flags: {idempotency: overwrite}
services:
  rollout:
    operations:
      enable:
        request:
          fields: {request_id: string, flag: string}
          identity: [request_id]
        steps:
        - call: flags
          key: [production, input.flag]
          values: {is_enabled: true}
  guard:
    tables:
      alarms:
        key: [flag]
        columns: {is_open: bool}
        initial: any
    operations:
      disable:
        poll: {table: alarms, where: row.is_open}
        steps:
        - call: flags
          key: [production, input.flag]
          values: {is_enabled: false}
        - update: alarms
          key: input.flag
          set: {is_open: false}
runtime:
  operations:
    rollout.enable: {routing: round_robin}
    guard.disable: {routing: round_robin}
