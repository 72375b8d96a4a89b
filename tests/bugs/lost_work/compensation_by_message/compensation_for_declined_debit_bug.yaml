# A failure event credits the source back although the debit itself was refused.
# expect transfer.run/recoverability: not_proven
topics:
  transfers: {fields: {transfer_id: string, source: string}, identity: [transfer_id]}
  failed: {fields: {transfer_id: string, source: string}, identity: [transfer_id]}
services:
  ledger:
    tables:
      accounts: {key: [account_id], columns: {balance: int}, initial: present}
      inbox: {key: [transfer_id], bookkeeping: true, initial: absent}
      undone: {key: [transfer_id], bookkeeping: true, initial: absent}
    operations:
      debit:
        request: {fields: {transfer_id: string, source: string}, identity: [transfer_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.transfer_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: accounts, key: input.source, where: row.balance >= 1, set: {balance: row.balance - 1}, as: fits}
          - {if: not fits, then: [{return: insufficient, rollback: true, rejected: true}]}
      undo:
        subscribe: failed
        steps:
        - transaction:
          - {insert: undone, key: input.transfer_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: accounts, key: input.source, set: {balance: row.balance + 1}}
  transfer:
    operations:
      run:
        subscribe: transfers
        steps:
        - call: ledger.debit
          as: debit
          reconciles: true
          on_timeout:
          - {publish: failed, compensates: debit, values: {transfer_id: input.transfer_id, source: input.source}}
          values: {transfer_id: input.transfer_id, source: input.source}
runtime:
  operations:
    ledger.debit: {routing: round_robin}
    ledger.undo: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    transfer.run: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
