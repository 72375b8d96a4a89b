# The debit and the credit use one ledger key, so the credit is ignored.
# expect shop.move/recoverability: not_proven
services:
  shop:
    tables:
      ledger:
        key: [id, side]
        columns: {account_id: string, amount: int}
        initial: absent
    operations:
      move:
        request:
          fields: {request_id: string, payer: string, payee: string, amount: int}
          identity: request_id
        steps:
        - transaction:
          - insert: ledger
            key: [input.request_id, '''debit''']
            values: {account_id: input.payer, amount: 0 - input.amount}
            on_conflict: ignore
          - insert: ledger
            key: [input.request_id, '''debit''']
            values: {account_id: input.payee, amount: input.amount}
            on_conflict: ignore
runtime:
  operations:
    shop.move: {routing: round_robin}
