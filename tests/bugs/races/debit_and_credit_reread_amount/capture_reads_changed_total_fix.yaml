# The correct twin of capture_reads_changed_total_bug.yaml.
# expect pay.authorize/race_freedom: proven
topics:
  debited: {fields: {transfer_id: string, amount: int}, identity: [transfer_id]}
services:
  pay:
    tables:
      transfers: {key: [transfer_id], columns: {amount: int, source: string, target: string}, initial: present}
      accounts: {key: [account_id], columns: {balance: int}, initial: present}
      edits: {key: [request_id], bookkeeping: true, initial: absent}
      inbox: {key: [transfer_id], bookkeeping: true, initial: absent}
      credits: {key: [transfer_id], bookkeeping: true, initial: absent}
    operations:
      edit:
        request: {fields: {request_id: string, transfer_id: string, amount: int}, identity: [request_id]}
        steps:
        - transaction:
          - {insert: edits, key: input.request_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: transfers, key: input.transfer_id, set: {amount: input.amount}}
      authorize:
        request: {fields: {transfer_id: string}, identity: [transfer_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.transfer_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {read: transfers, key: input.transfer_id, as: transfer, for_update: true}
          - {update: accounts, key: transfer.source, set: {balance: row.balance - transfer.amount}}
          - {publish: debited, outbox: events, values: {transfer_id: input.transfer_id, amount: transfer.amount}}
      capture:
        subscribe: debited
        steps:
        - transaction:
          - {insert: credits, key: input.transfer_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {read: transfers, key: input.transfer_id, as: transfer, for_update: true}
          - {update: accounts, key: transfer.target, set: {balance: row.balance + input.amount}}
runtime:
  operations:
    pay.edit: {routing: round_robin}
    pay.authorize: {routing: round_robin}
    pay.capture: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
