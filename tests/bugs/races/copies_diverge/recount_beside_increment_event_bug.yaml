# A recount includes a line whose increment is still in flight, so it counts twice.
# expect ledger.recount/race_freedom: not_proven
topics:
  added:
    fields:
      line_id: string
      account_id: string
      amount:
        int: {min: 1}
    identity: [line_id]
services:
  ledger:
    tables:
      lines:
        key: [account_id, line_id]
        columns: {amount: int}
        initial: absent
      totals:
        key: [account_id]
        columns: {total: int}
        initial: present
      recounts:
        key: [request_id]
        initial: absent
        bookkeeping: true
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      add:
        request:
          fields:
            line_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [line_id]
        steps:
        - transaction:
          - {read: totals, key: input.account_id, for_update: true, as: locked}
          - insert: lines
            key: [input.account_id, input.line_id]
            values: {amount: input.amount}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              publish: added
              outbox: events
              values: {line_id: input.line_id, account_id: input.account_id, amount: input.amount}
      count:
        subscribe: added
        steps:
        - transaction:
          - insert: inbox
            key: [input.line_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: totals
            key: input.account_id
            set: {total: row.total + input.amount}
      recount:
        request:
          fields: {request_id: string, account_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: recounts, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then: {return: ok}
          - {read: totals, key: input.account_id, for_update: true, as: locked}
          - {read: lines, prefix: input.account_id, sum: row.amount, as: posted}
          - update: totals
            key: input.account_id
            set: {total: posted.sum}
runtime:
  operations:
    ledger.add: {routing: round_robin}
    ledger.count: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    ledger.recount: {routing: round_robin}
