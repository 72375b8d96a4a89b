# The version check shows that no move came between the two reads.
# expect bank.report/race_freedom: proven
services:
  bank:
    tables:
      checking: {key: user_id, columns: {balance: int, version: int}, initial: present}
      savings: {key: user_id, columns: {balance: int}, initial: present}
      inbox: {key: id, bookkeeping: true, initial: absent}
      statements: {key: id, columns: {total: int}, initial: absent}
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
          - transaction:
              - {update: checking, key: input.user_id, where: row.version == c.version, bookkeeping: true, as: same}
              - {if: not same, then: {fail: conflict}}
              - {insert: statements, key: input.id, values: {total: c.balance + s.balance}, on_conflict: ignore}
