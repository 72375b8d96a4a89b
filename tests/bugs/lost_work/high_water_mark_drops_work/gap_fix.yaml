# A delta fails until its predecessor is applied.
# expect s.a/recoverability: proven
topics: {t: {fields: {sku: string, version: sequence, delta: int}, identity: [sku, version]}}
services:
  s:
    tables: {items: {key: sku, columns: {count: int, version: int}, initial: present}}
    operations:
      a:
        subscribe: t
        steps:
          transaction:
          - {read: items, key: input.sku, for_update: true, as: r}
          - {if: input.version <= r.version, then: {return: ok}}
          - {if: input.version != r.version + 1, then: {fail: gap}}
          - {update: items, key: input.sku, set: {count: row.count + input.delta, version: input.version}}
runtime: {operations: {s.a: {delivery: at_least_once, early_inputs: excluded}}}
