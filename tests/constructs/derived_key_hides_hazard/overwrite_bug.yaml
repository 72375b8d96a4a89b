# Two services overwrite one flag. One read has a derived key, and without it the hazard is found.
# The label is model-labelled.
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
        key: [feature]
        columns: {is_open: bool}
        initial: any
    operations:
      disable:
        poll: {table: alarms, where: row.is_open}
        steps:
        - call: flags
          key: [production, input.feature]
          values: {is_enabled: false}
        - update: alarms
          key: input.feature
          set: {is_open: false}
      find:
        request:
          fields: {p: string, q: string}
          identity: p
        steps:
        - read: alarms
          key: ['derive(zz, input.p, input.q)']
runtime:
  operations:
    rollout.enable: {routing: round_robin}
    guard.disable: {routing: round_robin}
