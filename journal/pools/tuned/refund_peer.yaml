externals:
  psp: {idempotency: by_key, once_per: step, outcomes: [ok, declined], failed_outcomes: declined}
services:
  payments:
    tables:
      payments: {key: payment_id, columns: {captured: int, refunded: int, status: [open, closed]}, initial: present, invariant: row.refunded <= row.captured}
      refunds: {key: refund_id, columns: {status: [pending, done, failed, refused]}, initial: absent}
    operations:
      refund:
        request: {fields: {refund_id: string, payment_id: string, amount: {int: {min: 1}}}, identity: refund_id}
        steps:
          - lock: payment
            key: input.payment_id
            lifetime: session
            steps:
              - transaction:
                  - {insert: refunds, key: input.refund_id, values: {status: pending}, on_conflict: ignore, as: is_new}
                  - if: is_new
                    then:
                      - {update: payments, key: input.payment_id, where: row.status == open and row.refunded + input.amount <= row.captured, set: {refunded: row.refunded + input.amount}, as: is_covered}
                      - {if: not is_covered, then: {update: refunds, key: input.refund_id, set: {status: refused}}}
              - {read: refunds, key: input.refund_id, as: refund}
              - {if: refund.status != pending, then: {return: ok}}
              - {call: psp, key: input.refund_id, values: {amount: input.amount}, as: result}
              - transaction:
                  - if: result.outcome == ok
                    then: {update: refunds, key: input.refund_id, where: row.status == pending, set: {status: done}}
                    else:
                      - {update: refunds, key: input.refund_id, where: row.status == pending, set: {status: failed}, as: is_failed}
                      - {if: is_failed, then: {update: payments, key: input.payment_id, set: {refunded: row.refunded - input.amount}}}
      close:
        request: {fields: {payment_id: string}, identity: payment_id}
        steps: {update: payments, key: input.payment_id, where: row.status == open, set: {status: closed}}
runtime:
  operations:
    payments.refund: {routing: round_robin}
    payments.close: {routing: round_robin}
  services:
    payments: {lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
