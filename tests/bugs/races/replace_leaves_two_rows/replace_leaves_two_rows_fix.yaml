# The transaction locks the order first.
# expect shop.replace/race_freedom: proven
services:
  shop:
    tables:
      recipients: {key: order_id, unique: false, initial: present}
      orders: {key: order_id, initial: present}
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      replace:
        request: {fields: {request_id: string, order_id: string, email: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {read: orders, key: input.order_id, for_update: true}
              - {delete: recipients, key: input.order_id, bookkeeping: true}
              - {insert: recipients, key: input.order_id}
runtime: {operations: {shop.replace: {routing: round_robin}}}
