# The first answer is stored, and every attempt follows the stored one.
# expect router.route/idempotency: proven
externals:
  get_acquirer: {idempotency: read_only, outcomes: [ok, backup]}
  main_acquirer: {idempotency: by_key}
  backup_acquirer: {idempotency: by_key}
services:
  settings:
    tables:
      regions: {key: region, columns: {uses_backup: bool}, initial: present}
    operations:
      fail_over:
        request: {fields: {region: string}, identity: region}
        steps: {update: regions, key: input.region, set: {uses_backup: true}}
      get_acquirer:
        request: {fields: {region: string}, identity: region}
        steps:
          - {read: regions, key: input.region, as: setting}
          - {if: setting.uses_backup, then: {return: backup}}
  router:
    tables:
      routes: {key: payment, columns: {uses_backup: bool}, initial: absent, bookkeeping: true}
    operations:
      route:
        request: {fields: {payment: string, region: string}, identity: payment}
        steps:
          - {call: get_acquirer, values: {region: input.region}, bookkeeping: true, as: answer}
          - {insert: routes, key: input.payment, values: {uses_backup: answer.outcome == backup}, on_conflict: ignore}
          - {read: routes, key: input.payment, as: stored}
          - if: stored.uses_backup
            then: {call: backup_acquirer, key: input.payment}
            else: {call: main_acquirer, key: input.payment}
