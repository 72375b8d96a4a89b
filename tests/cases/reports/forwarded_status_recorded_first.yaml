# The connector's fix records each webhook, and skips duplicates and outdated ones. The retry of a
# failed one is skipped too.
# expect connector.forward/recoverability: disproven
topics:
  verifications:
    fields: {token: string, user_id: string, created_on: sequence, status: [required, verified]}
    identity: token
externals:
  marketplace: {idempotency: overwrite}
services:
  connector:
    tables:
      latest: {key: user_id, columns: {created_on: int}, bookkeeping: true}
    operations:
      forward:
        subscribe: verifications
        steps:
          - insert: latest
            key: input.user_id
            values: {created_on: input.created_on}
            on_conflict: update
            where: row.created_on < input.created_on
            as: is_newest
          - if: is_newest
            then: {call: marketplace, key: input.user_id, values: {status: input.status}}
runtime:
  topics:
    verifications: {ordering: none}
  operations:
    connector.forward: {delivery: at_least_once, routing: round_robin}
