# Orders spend a credit limit by a conditional update. A stored reference is charged and returned.
# expect credit.spend/idempotency: proven
# expect credit.spend/recoverability: proven
# expect credit.spend/race_freedom: proven
# expect credit.spend/result_replay: proven
externals:
  factor: {idempotency: by_key, once_per: step}
services:
  credit:
    tables:
      customers: {key: customer_id, columns: {credit: int}, initial: present}
      responses: {key: order_id, columns: {decision: [accepted, refused], reference: string}, initial: absent, bookkeeping: true}
    operations:
      spend:
        request: {fields: {order_id: string, customer_id: string, amount: int}, identity: order_id}
        requires: {result_replay: true}
        steps:
          - transaction:
              - {insert: responses, key: input.order_id, values: {decision: accepted, reference: fresh()}, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {update: customers, key: input.customer_id, where: row.credit >= input.amount, set: {credit: row.credit - input.amount}, as: is_covered}
                  - if: not is_covered
                    then: {update: responses, key: input.order_id, set: {decision: refused}}
          - {read: responses, key: input.order_id, as: response}
          - {if: response.decision == refused, then: {return: refused}}
          - {call: factor, key: response.reference, values: {amount: input.amount}}
          - {return: ok, values: {reference: response.reference}}
runtime:
  operations:
    credit.spend: {delivery: best_effort, routing: round_robin}
  externals:
    factor: {late_calls: excluded}
  services:
    credit: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
