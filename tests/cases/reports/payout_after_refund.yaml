# A rate-limited transfer is refunded. The retry skips the debit, which it finds in the ledger, and
# transfers.
# expect earnings.pay_out/recoverability: disproven
externals:
  psp: {idempotency: by_key, transient_outcomes: rate_limited}
services:
  earnings:
    tables:
      balances: {key: user_id, columns: {amount: int}, initial: present}
      ledger: {key: [request_id, kind], initial: absent, bookkeeping: true}
    operations:
      pay_out:
        request: {fields: {request_id: string, user_id: string, amount: {int: {min: 1}}}, identity: request_id}
        steps:
          - transaction:
              - {insert: ledger, key: [input.request_id, debit], on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: balances, key: input.user_id, set: {amount: row.amount - input.amount}, as: debited}
          - {call: psp, key: input.request_id, values: {amount: input.amount}, as: transfer}
          - if: transfer.outcome == rate_limited
            then:
              - transaction:
                  - {insert: ledger, key: [input.request_id, refund], on_conflict: ignore, as: is_first_refund}
                  - if: is_first_refund
                    then: {update: balances, key: input.user_id, set: {amount: row.amount + input.amount}, compensates: debited}
              - {return: refused, rejected: true}
runtime:
  operations:
    earnings.pay_out: {routing: round_robin}
