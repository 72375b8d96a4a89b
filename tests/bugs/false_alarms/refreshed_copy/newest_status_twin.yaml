# The row stays locked during the call, so a retry only sends the newest status again.
# The labels are model-labelled.
# expect connector.forward/idempotency: not_disproven
topics:
  verifications:
    fields: {token: string, user_id: string, created_on: sequence, status: [required, verified]}
    identity: token
externals:
  marketplace: {idempotency: overwrite}
services:
  connector:
    tables:
      latest: {key: user_id, columns: {created_on: int, status: [required, verified]}, bookkeeping: true}
    operations:
      forward:
        subscribe: verifications
        steps:
          - insert: latest
            key: input.user_id
            values: {created_on: input.created_on, status: input.status}
            on_conflict: update
            where: row.created_on < input.created_on
          - transaction:
              - {read: latest, key: input.user_id, for_update: true, as: newest}
              - {call: marketplace, key: input.user_id, values: {status: newest.status}}
runtime:
  externals:
    marketplace: {late_calls: excluded}
  services:
    connector: {connection_loss: excluded}
  topics:
    verifications: {ordering: none}
  operations:
    connector.forward: {delivery: at_least_once, routing: round_robin}
