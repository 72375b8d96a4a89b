# The callee tests the stock again, and the caller ships only if it took an item.
# expect shop.order/race_freedom: proven
externals:
  carrier: {idempotency: by_key}
services:
  stock:
    tables:
      items: {key: sku, columns: {free: int}, initial: present}
      answers: {key: order_id, columns: {is_taken: bool}, initial: absent, bookkeeping: true}
    operations:
      check:
        request: &request {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - {read: items, key: input.sku, as: item}
          - {if: item.free < 1, then: {return: sold_out}}
      take:
        request: *request
        steps:
          - transaction:
              - {insert: answers, key: input.order_id, values: {is_taken: false}, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {update: items, key: input.sku, where: row.free > 0, set: {free: row.free - 1}, as: is_taken}
                  - {update: answers, key: input.order_id, set: {is_taken: is_taken}}
          - {read: answers, key: input.order_id, as: answer}
          - {if: not answer.is_taken, then: {return: sold_out}}
  shop:
    operations:
      order:
        request: *request
        steps:
          - {call: stock.check, values: &values {order_id: input.order_id, sku: input.sku}, as: level}
          - {if: level.outcome == sold_out, then: {return: sold_out}}
          - {call: stock.take, values: *values, as: taken}
          - {if: taken.outcome == sold_out, then: {return: sold_out}}
          - {call: carrier, key: input.order_id}
