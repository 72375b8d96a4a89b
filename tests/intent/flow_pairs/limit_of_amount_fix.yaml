# Two loans of at most 600 must stay within 1000 for a customer; the bug has no guard.
# expect credit/invariants: proven
topics:
  approved: {fields: {loan_id: string, customer_id: string, amount: int}, identity: loan_id}
externals:
  bank: {idempotency: by_key}
flows:
  credit: {key: customer_id, counters: [lent], invariant: row.lent <= 1000, covers: bank}
services:
  loans:
    tables:
      accounts: {key: customer_id, columns: {used: int}, initial: {used: [0]}}
      inbox: {key: loan_id, initial: absent, bookkeeping: true}
    operations:
      approve:
        request: {fields: {loan_id: string, customer_id: string, amount: {int: {min: 1, max: 600}}}, identity: loan_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.loan_id, on_conflict: ignore, as: first}
              - if: first
                then:
                  - {update: accounts, key: input.customer_id, where: row.used + input.amount <= 1000, set: {used: row.used + input.amount}, as: won}
                  - {if: won, then: [{publish: approved, outbox: events, values: {loan_id: input.loan_id, customer_id: input.customer_id, amount: input.amount}}]}
  payouts:
    operations:
      pay: {subscribe: approved, steps: [{call: bank, key: input.loan_id, counts: {credit.lent: {key: input.customer_id, amount: input.amount}}}]}
runtime:
  operations:
    payouts.pay: {delivery: at_least_once}
