# Two entries of a transfer have one key, and a read precedes each insert.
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
          - read: ledger
            key: &id001 [input.request_id, '''debit''']
            as: earlier_0
          - if: not exists(earlier_0)
            then:
            - insert: ledger
              key: *id001
              values: {account_id: input.payer, amount: 0 - input.amount}
              on_conflict: ignore
          - read: ledger
            key: &id002 [input.request_id, '''debit''']
            as: earlier_1
          - if: not exists(earlier_1)
            then:
            - insert: ledger
              key: *id002
              values: {account_id: input.payee, amount: input.amount}
              on_conflict: ignore
runtime:
  operations:
    shop.move: {routing: round_robin}
