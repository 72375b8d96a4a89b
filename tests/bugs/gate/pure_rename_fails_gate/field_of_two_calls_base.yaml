services:
  front:
    operations:
      transfer:
        request: {fields: {transfer_id: string, source: string, target: string}, identity: transfer_id}
        steps:
          - {call: ledger.post, values: {entry_id: input.transfer_id, account: input.source}}
          - {call: ledger.post, values: {entry_id: input.transfer_id, account: input.target}}
  ledger:
    tables:
      entries: {key: entry_id, columns: {account: string}}
    operations:
      post:
        request: {fields: {entry_id: string, account: string}, identity: entry_id}
        steps: {insert: entries, key: input.entry_id, values: {account: input.account}, on_conflict: ignore}
