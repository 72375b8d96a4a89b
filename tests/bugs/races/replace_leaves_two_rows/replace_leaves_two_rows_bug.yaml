# Two requests replace the one recipient of an order. The second delete misses the new row, so two remain.
# expect shop.replace/race_freedom: not_proven
services:
  shop:
    tables:
      recipients: {key: order_id, unique: false, initial: present}
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      replace:
        request: {fields: {request_id: string, order_id: string, email: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {delete: recipients, key: input.order_id, bookkeeping: true}
              - {insert: recipients, key: input.order_id}
runtime: {operations: {shop.replace: {routing: round_robin}}}
