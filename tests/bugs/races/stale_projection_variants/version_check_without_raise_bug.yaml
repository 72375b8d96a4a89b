# The edit does not raise the version, so the copy can be of the old total.
# expect shop.bill/race_freedom: not_proven
services:
  shop:
    tables:
      orders: {key: order_id, columns: {total: int, billed: int, version: int}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      bill:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
        - {read: orders, key: input.order_id, as: order}
        - transaction:
          - {insert: inbox, key: [bill, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, where: row.version == order.version, set: {version: order.version + 1}, as: is_current}
            - {if: not is_current, then: {fail: conflict}}
            - {update: orders, key: input.order_id, set: {billed: order.total}}
      edit:
        request: {fields: {request_id: string, order_id: string, total: int}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [edit, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, set: {total: input.total}}
runtime:
  operations:
    shop.bill: {routing: round_robin}
    shop.edit: {routing: round_robin}
