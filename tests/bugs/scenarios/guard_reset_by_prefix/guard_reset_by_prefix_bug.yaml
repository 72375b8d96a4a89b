# Signed up, suspended, expired, and the first message is redelivered: the customer is charged again.
# expect billing.sign_up/idempotency: not_proven
# expected failure: A guard that is tested by a `prefix` read is no guard for the analysis of resets
topics:
  signups: {fields: {customer_id: string, plan: string}, identity: [customer_id, plan]}
  suspensions: {fields: {customer_id: string, plan: string}, identity: [customer_id, plan]}
  expiries: {fields: {customer_id: string, plan: string}, identity: [customer_id, plan]}
  charges: {fields: {charge_id: string}, identity: charge_id}
services:
  billing:
    tables:
      plans: {key: [customer_id, plan], columns: {status: [active, suspended, expired]}}
    operations:
      sign_up:
        subscribe: signups
        steps:
          - isolation: serializable
            transaction:
              - {read: plans, prefix: input.customer_id, where: row.status != expired, as: live}
              - if: live.count == 0
                then:
                  - {insert: plans, key: [input.customer_id, input.plan], values: {status: active}, on_conflict: update}
                  - {publish: charges, outbox: events, values: {charge_id: fresh()}}
      suspend:
        subscribe: suspensions
        steps: {update: plans, key: [input.customer_id, input.plan], where: row.status == active, set: {status: suspended}}
      expire:
        subscribe: expiries
        steps: {update: plans, key: [input.customer_id, input.plan], where: row.status == suspended, set: {status: expired}}
runtime:
  operations:
    billing.sign_up: {delivery: at_least_once, routing: round_robin}
