# The version check misses, and the statement with the skewed total is sent all the same.
# expect bank.report/race_freedom: not_proven
externals:
  reporter: {idempotency: by_key}
services:
  bank:
    tables:
      checking: {key: user_id, columns: {balance: int, version: int, net_worth: int}, initial: present}
      savings: {key: user_id, columns: {balance: int}, initial: present}
      inbox: {key: id, bookkeeping: true, initial: absent}
    operations:
      move:
        request: {fields: {id: string, user_id: string, amount: int}, identity: id}
        steps:
          - transaction:
              - {insert: inbox, key: input.id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: checking, key: input.user_id, set: {balance: row.balance - input.amount, version: row.version + 1}}
              - {update: savings, key: input.user_id, set: {balance: row.balance + input.amount}}
      report:
        request: {fields: {id: string, user_id: string}, identity: id}
        steps:
          - {read: checking, key: input.user_id, as: c}
          - {read: savings, key: input.user_id, as: s}
          - if: c.balance + s.balance > 1000
            then:
              - {update: checking, key: input.user_id, where: row.version == c.version, set: {net_worth: 1}}
              - {call: reporter, key: input.id}
