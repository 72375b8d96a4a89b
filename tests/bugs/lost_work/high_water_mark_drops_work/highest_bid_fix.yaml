# The guard keeps a maximum, and counts how often it rose.
# expect s.a/recoverability: proven
topics: {t: {fields: {id: string, lot: string, amount: int}, identity: id}}
services:
  s:
    tables: {lots: {key: lot, columns: {top: int, raises: int}, initial: present}}
    operations:
      a:
        subscribe: t
        steps:
          - transaction:
              - {update: lots, key: input.lot, where: row.top < input.amount, set: {top: input.amount}, as: is_higher}
              - {if: is_higher, then: {update: lots, key: input.lot, set: {raises: row.raises + 1}, bookkeeping: true}}
runtime: {operations: {s.a: {delivery: at_least_once, early_inputs: excluded}}}
