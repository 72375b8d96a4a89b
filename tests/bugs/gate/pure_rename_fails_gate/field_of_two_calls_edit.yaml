# expect exit: 1
# without rollout: 0
services:
  front:
    operations:
      transfer:
        request: {fields: {transfer_id: string, source: string, target: string}, identity: transfer_id}
        steps:
          - {call: ledger.post, values: {second_entry_id: input.transfer_id, account: input.source}}
          - {call: ledger.post, values: {second_entry_id: input.transfer_id, account: input.target}}
  ledger:
    tables:
      entries: {key: second_entry_id, columns: {account: string}}
    operations:
      post:
        request: {fields: {second_entry_id: string, account: string}, identity: second_entry_id}
        steps: {insert: entries, key: input.second_entry_id, values: {account: input.account}, on_conflict: ignore}
