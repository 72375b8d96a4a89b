# A resend gets the outcome that a first call would get, so only the callee decides the result.
# expect orders.amend/result_replay: proven
services:
  customs:
    tables:
      enrollments: {key: order_id, columns: {is_open: bool}, initial: present}
    operations:
      enroll:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: enrollments, key: input.order_id, as: enrollment}
          - {if: not enrollment.is_open, then: {return: closed}}
  orders:
    tables:
      orders: {key: order_id, columns: {address: string}}
      responses: {key: order_id, columns: {is_refused: bool}, initial: absent, bookkeeping: true}
    operations:
      amend:
        request: {fields: {order_id: string, address: string}, identity: order_id}
        requires: {result_replay: true}
        steps:
          - {call: customs.enroll, values: {order_id: input.order_id}, retry: true, as: reply}
          - {if: reply.outcome != ok, then: {return: declined}}
          - transaction:
              - {update: orders, key: input.order_id, set: {address: input.address}, as: is_found}
              - {insert: responses, key: input.order_id, values: {is_refused: not is_found}, on_conflict: ignore}
          - {read: responses, key: input.order_id, as: stored}
          - {if: stored.is_refused, then: {return: refused}}
