topics:
  orders: {fields: {order_id: string, sku: string, count: {int: {min: 1, max: 10}}}, identity: order_id}
  reserved: {fields: {order_id: string}, identity: order_id}
  refused: {fields: {order_id: string}, identity: order_id}
externals:
  warehouse: {idempotency: by_key, once_per: order_id}
services:
  stock:
    tables:
      items: {key: sku, columns: {available: int, version: int}, initial: present, invariant: row.available >= 0}
      holds: {key: order_id, columns: {status: [held, picked, refused]}, initial: absent}
    operations:
      reserve:
        subscribe: orders
        steps:
          - {read: holds, key: input.order_id, as: hold}
          - if: not exists(hold)
            then:
              - {read: items, key: input.sku, as: item}
              - transaction:
                  - if: item.available >= input.count
                    then:
                      - {insert: holds, key: input.order_id, values: {status: held}}
                      - {update: items, key: input.sku, where: row.version == item.version, set: {available: item.available - input.count, version: item.version + 1}, as: is_swapped}
                      - {if: not is_swapped, then: {fail: conflict}}
                    else:
                      - {insert: holds, key: input.order_id, values: {status: refused}}
                      - {publish: refused, outbox: events, values: {order_id: input.order_id}}
          - {read: holds, key: input.order_id, as: current}
          - if: current.status == held
            then:
              - {call: warehouse, key: input.order_id, values: {sku: input.sku, count: input.count}}
              - transaction:
                  - {update: holds, key: input.order_id, where: row.status == held, set: {status: picked}, as: is_picked}
                  - if: is_picked
                    then: {publish: reserved, outbox: events, values: {order_id: input.order_id}}
runtime:
  operations:
    stock.reserve: {delivery: at_least_once, routing: round_robin}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
