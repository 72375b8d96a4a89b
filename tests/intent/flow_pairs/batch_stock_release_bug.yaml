# Lines are reserved in a loop and released on a cancellation; the bug releases without a guard.
# expect stock/invariants: disproven
topics:
  placed: {fields: {order_id: string, lines: {list_of: {sku: string, count: {int: {min: 1}}}, key: sku}}, identity: order_id}
  cancelled: {fields: {order_id: string, lines: {list_of: {sku: string, count: {int: {min: 1}}}, key: sku}}, identity: order_id}
flows:
  stock: {key: [order_id, sku], counters: [held, released], invariant: [row.held <= 1, row.released <= row.held]}
services:
  stock:
    tables:
      holds: {key: [order_id, sku], columns: {active: bool}, initial: absent}
      levels: {key: sku, columns: {free: int}, initial: present}
    operations:
      hold:
        subscribe: placed
        steps: [{for_each: input.lines, as: line, steps: [{transaction: [{insert: holds, key: [input.order_id, line.sku], values: {active: true}, on_conflict: ignore, as: won}, {if: won, then: [{update: levels, key: line.sku, set: {free: row.free - line.count}, counts: {stock.held: [input.order_id, line.sku]}}]}]}]}]
      release:
        subscribe: cancelled
        steps: [{for_each: input.lines, as: line, steps: [{transaction: [{update: holds, key: [input.order_id, line.sku], set: {active: false}, as: won}, {if: won, then: [{update: levels, key: line.sku, set: {free: row.free + line.count}, counts: {stock.released: [input.order_id, line.sku]}}]}]}]}]
runtime:
  operations:
    stock.hold: {delivery: at_least_once}
    stock.release: {delivery: at_least_once}
