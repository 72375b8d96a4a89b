# Faulty: As installment_inbox_by_loan, in a request handler.
# expect app.installment/recoverability: not_proven
services:
  app:
    tables:
      loans:
        key: [loan_id]
        columns: {paid: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      installment:
        request:
          fields:
            loan_id: string
            number: string
            amount:
              int: {min: 1}
          identity: [loan_id, number]
        steps:
        - transaction:
          - {insert: inbox, key: input.loan_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: loans
            key: input.loan_id
            set: {paid: row.paid + input.amount}
runtime:
  operations:
    app.installment: {routing: round_robin, delivery: at_least_once}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
