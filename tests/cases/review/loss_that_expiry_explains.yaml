# The input can be dropped. From the declared rows, the baseline explains that by an expired row.
# expect dispatch.swap/recoverability: not_proven
topics:
  swaps: {fields: {ledger_id: string}, identity: ledger_id}
services:
  dispatch:
    tables:
      ledgers: {key: ledger_id, columns: {version: int}, initial: {version: 0}, retention: 24h}
    operations:
      swap:
        subscribe: swaps
        steps: {update: ledgers, key: input.ledger_id, where: row.version == 0, set: {version: 1}}
      replace:
        request: {fields: {ledger_id: string}, identity: ledger_id}
        steps:
          - transaction:
              - {delete: ledgers, key: input.ledger_id}
              - {insert: ledgers, key: input.ledger_id, values: {version: 0}}
runtime: {operations: {dispatch.swap: {delivery: at_most_once, early_inputs: excluded}}}
