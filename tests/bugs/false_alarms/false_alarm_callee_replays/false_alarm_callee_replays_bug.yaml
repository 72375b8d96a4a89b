# A correct design: the poller finishes the job, and a retry then gets `ok`.
# expect shop.place/recoverability: not_disproven
# expected failure: A caller that asks its callee until it is done is disproven, because the must semantics always replays the first answer
topics:
  orders: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    operations:
      place:
        subscribe: orders
        steps:
          - {call: reports.render, values: {order_id: input.order_id}, as: r, bookkeeping: true}
          - {if: r.outcome == pending, then: {fail: later}}
          - {call: reports.send, values: {order_id: input.order_id}}
  reports:
    tables:
      jobs: {key: order_id, columns: {is_done: bool}, initial: absent}
      sent: {key: order_id, initial: absent}
    operations:
      render:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: jobs, key: input.order_id, values: {is_done: false}, on_conflict: ignore}
          - {read: jobs, key: input.order_id, as: job}
          - {if: not job.is_done, then: {return: pending}}
      work:
        poll: {table: jobs, where: not row.is_done}
        steps: {update: jobs, key: input.order_id, set: {is_done: true}}
      send:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: sent, key: input.order_id, on_conflict: ignore}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
