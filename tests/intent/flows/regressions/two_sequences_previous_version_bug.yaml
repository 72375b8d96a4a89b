# One commit sends its version on two topics, whose subscribers share a provider key.
# expect psp/once_per: not_proven
topics:
  changes: {fields: {order_id: string, previous: sequence, version: sequence}, identity: [order_id, version]}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      orders: {key: order_id, columns: {version: int}, initial: present}
    operations:
      apply:
        subscribe: changes
        steps:
          - {read: orders, key: input.order_id, as: found}
          - {if: found.version > input.previous, then: {return: old}}
          - {if: found.version < input.previous, then: {fail: gap}}
          - {call: psp, key: [input.order_id, input.version]}
          - {update: orders, key: input.order_id, where: row.version == input.previous, set: {version: input.version}}
runtime: {operations: {billing.apply: {delivery: at_least_once}}}
