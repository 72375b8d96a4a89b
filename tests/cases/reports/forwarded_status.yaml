# A late webhook overwrites the seller's newer status at the marketplace.
# expect connector.forward/idempotency: disproven
topics:
  verifications:
    fields: {token: string, user_id: string, created_on: sequence, status: [required, verified]}
    identity: token
externals:
  marketplace: {idempotency: overwrite}
services:
  connector:
    operations:
      forward:
        subscribe: verifications
        steps:
          - {call: marketplace, key: input.user_id, values: {status: input.status}}
runtime:
  topics:
    verifications: {ordering: none}
  operations:
    connector.forward: {delivery: at_least_once, routing: round_robin}
