# The lock is on the key of the lookup.
# expect crm.sign_up/race_freedom: proven
# expect crm.sign_up/idempotency: proven
externals:
  billing: {idempotency: none}
services:
  crm:
    operations:
      sign_up:
        request: {fields: {request_id: string, email: string}, identity: request_id}
        steps:
          - lock: request
            key: input.email
            lifetime: session
            steps:
              - {lookup: billing, key: input.email, as: customer}
              - {if: not exists(customer), then: {call: billing, key: input.email}}
runtime:
  externals: {billing: {late_calls: excluded}}
  services: {crm: {connection_loss: excluded}}
  operations: {crm.sign_up: {routing: round_robin}}
