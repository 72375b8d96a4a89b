# The corrected twin of flag_by_poller_bug.yaml.
# expect rollout.enable/idempotency: proven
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
        key: [feature]
        columns: {is_open: bool}
        initial: any
    operations:
      disable:
        poll: {table: alarms, where: row.is_open}
        steps:
        - call: flags
          key: [override, input.feature]
          values: {is_enabled: false}
        - update: alarms
          key: input.feature
          set: {is_open: false}
runtime:
  operations:
    rollout.enable: {routing: round_robin}
    guard.disable: {routing: round_robin}
