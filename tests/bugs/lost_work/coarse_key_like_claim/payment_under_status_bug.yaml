# Each installment has its own event. The call and the status that records it are keyed by the loan, so only the first is paid.
# expect psp/once_per: unknown
topics:
  installments: {fields: {installment_id: string, loan_id: string}, identity: installment_id}
externals:
  psp: {idempotency: by_key}
services:
  loans:
    tables:
      loans: {key: loan_id, columns: {status: [due, paid]}, initial: present}
    operations:
      collect:
        subscribe: installments
        steps:
          - {call: psp, key: input.loan_id}
          - {update: loans, key: input.loan_id, where: row.status == due, set: {status: paid}}
runtime:
  operations:
    loans.collect: {delivery: at_least_once, routing: round_robin}
