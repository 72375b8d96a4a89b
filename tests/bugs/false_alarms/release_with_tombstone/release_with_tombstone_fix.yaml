# A release that arrives first leaves a tombstone.
# expect stock.reserve/recoverability: proven
topics:
  reserve_commands:
    fields: {order_id: string, sku: string}
    identity: [order_id]
  release_commands:
    fields: {order_id: string, sku: string}
    identity: [order_id]
services:
  stock:
    tables:
      holds:
        key: [order_id]
        columns:
          status: [held, released]
        initial: absent
      stock:
        key: [sku]
        columns: {free: int}
        initial: present
    operations:
      reserve:
        subscribe: reserve_commands
        steps:
        - transaction:
          - insert: holds
            key: input.order_id
            values: {status: held}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              update: stock
              key: input.sku
              set: {free: row.free - 1}
      release:
        subscribe: release_commands
        steps:
        - transaction:
          - insert: holds
            key: input.order_id
            values: {status: released}
            on_conflict: ignore
          - update: holds
            key: input.order_id
            where: row.status == held
            set: {status: released}
            as: was_held
          - if: was_held
            then:
              update: stock
              key: input.sku
              set: {free: row.free + 1}
runtime:
  operations:
    stock.reserve: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    stock.release: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
