# Faulty: The ledger deduplicates by transfer, so the credit of every transfer is dropped.
# expect ledger.post/recoverability: not_proven
services:
  app:
    tables: {}
    operations:
      transfer:
        request:
          fields:
            transfer_id: string
            payer: string
            payee: string
            amount:
              int: {min: 1}
          identity: [transfer_id]
        steps:
        - if: input.payer == input.payee
          then:
          - {return: same, rejected: true}
        - call: ledger.post
          values: {transfer_id: input.transfer_id, side: debit, account_id: input.payer, amount: 0 - input.amount}
          required: true
        - call: ledger.post
          values: {transfer_id: input.transfer_id, side: credit, account_id: input.payee, amount: input.amount}
          required: true
  ledger:
    tables:
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      post:
        request:
          fields:
            transfer_id: string
            side: [debit, credit]
            account_id: string
            amount: int
          identity: [transfer_id, side]
        steps:
        - transaction:
          - {insert: inbox, key: input.transfer_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + input.amount}
runtime:
  operations:
    app.transfer: {routing: round_robin, delivery: at_least_once}
    ledger.post: {routing: round_robin, delivery: at_least_once}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
    ledger: {lock_wait: bounded, connection_loss: possible}
