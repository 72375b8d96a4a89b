# Correct: the stored total of an order is captured once, whichever event asks for it.
# expected failure: a faulty design has the same steps
# expect app.capture/recoverability: proven
topics:
  shipped: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables:
      orders: {key: order_id, columns: {total: int}, initial: present}
    operations:
      capture:
        subscribe: shipped
        steps:
          - {read: orders, key: input.order_id, as: o}
          - {call: psp, key: input.order_id, values: {amount: o.total}}
runtime: {operations: {app.capture: {delivery: at_least_once}}}
