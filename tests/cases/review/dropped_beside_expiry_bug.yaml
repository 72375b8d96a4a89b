# The input can be dropped, although a baseline in which its row has expired has no work.
# expect dispatch.swap/recoverability: not_proven
topics:
  swaps: {fields: {ledger_id: string}, identity: ledger_id}
services:
  dispatch:
    tables:
      ledgers: {key: ledger_id, columns: {version: int}, initial: present, retention: 24h}
    operations:
      swap:
        subscribe: swaps
        steps: {update: ledgers, key: input.ledger_id, set: {version: 1}}
runtime: {operations: {dispatch.swap: {delivery: at_most_once, early_inputs: excluded}}}
