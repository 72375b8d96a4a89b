# A row remembers its last two transfers, so three roots and one redelivery credit twice.
# expect transfer/invariants: disproven
topics:
  debited: {fields: {transfer_id: string, target: string}, identity: transfer_id}
flows:
  transfer: {key: transfer_id, counters: [debited, credited], invariant: row.credited <= row.debited, final_state: row.credited == row.debited}
services:
  source:
    tables:
      transfers: {key: transfer_id, initial: absent}
    operations:
      debit:
        request: {fields: {transfer_id: string, target: string}, identity: transfer_id}
        steps:
          - transaction:
              - {insert: transfers, key: input.transfer_id, on_conflict: ignore, as: is_new, counts: {transfer.debited: input.transfer_id}}
              - {if: is_new, then: {publish: debited, outbox: events, values: {transfer_id: input.transfer_id, target: input.target}}}
  target:
    tables:
      accounts: {key: account_id, columns: {balance: int, last: {optional: string}, previous: {optional: string}}, initial: {last: null, previous: null}}
      seen: {key: transfer_id, bookkeeping: true, initial: absent}
    operations:
      credit:
        subscribe: debited
        steps:
          - transaction:
              - {insert: seen, key: input.transfer_id, on_conflict: ignore, as: is_new}
              - {update: accounts, key: input.target, where: row.last != input.transfer_id and row.previous != input.transfer_id, set: {balance: row.balance + 1, previous: row.last, last: input.transfer_id}, counts: {transfer.credited: input.transfer_id}}
runtime:
  operations:
    target.credit: {delivery: at_least_once}
