# A transfer debits the payer, and never credits the payee.
# expect exit: 3
services:
  saga:
    operations:
      transfer:
        request:
          fields: {request_id: string, payer: string, payee: string}
          identity: request_id
        steps:
        - call: bank.debit
          values: {request_id: input.request_id, account_id: input.payer}
  bank:
    tables:
      requests:
        key: [name, request_id]
        initial: absent
        bookkeeping: true
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
    operations:
      debit:
        request:
          fields: {request_id: string, account_id: string}
          identity: request_id
        steps:
        - transaction:
          - insert: requests
            key: [debit, input.request_id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: accounts
              key: input.account_id
              set: {balance: row.balance - 1}
      credit:
        request:
          fields: {request_id: string, account_id: string}
          identity: request_id
        steps:
        - transaction:
          - insert: requests
            key: [credit, input.request_id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: accounts
              key: input.account_id
              set: {balance: row.balance + 1}
