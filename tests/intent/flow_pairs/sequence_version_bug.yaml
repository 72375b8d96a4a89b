# A replica applies only newer versions; the bug's guard admits an equal version, and decrements again.
# expect stock/invariants: disproven
topics:
  moves: {fields: {sku: string, version: sequence}, identity: [sku, version]}
flows:
  stock: {key: [sku, version], counters: [applied], invariant: row.applied <= 1}
services:
  replica:
    tables:
      levels: {key: sku, columns: {version: int, count: int}, initial: present}
    operations:
      apply:
        subscribe: moves
        steps: [{update: levels, key: input.sku, where: row.version <= input.version, set: {version: input.version, count: row.count - 1}, counts: {stock.applied: [input.sku, input.version]}}]
runtime:
  operations:
    replica.apply: {delivery: at_least_once}
