# A reply that finds the order refunded cancels the truck.
# expect saga.begin/race_freedom: proven
topics:
  book_truck: {fields: {order: string}, identity: order}
  truck_booked: {fields: {order: string}, identity: order}
  refunds: {fields: {order: string}, identity: order}
externals:
  haulier: {idempotency: by_key}
services:
  saga:
    tables:
      orders: {key: order, columns: {state: [waiting, complete, refunded]}, initial: absent}
    operations:
      begin:
        request: {fields: {order: string}, identity: order}
        steps:
          - transaction:
              - {insert: orders, key: input.order, values: {state: waiting}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: book_truck, outbox: events, values: {order: input.order}}}
      time_out:
        poll: {table: orders, where: row.state == waiting and expired()}
        steps:
          - transaction:
              - {update: orders, key: input.order, where: row.state == waiting, set: {state: refunded}, as: is_late}
              - {if: is_late, then: {publish: refunds, outbox: events, values: {order: input.order}}}
      complete:
        subscribe: truck_booked
        steps:
          - {update: orders, key: input.order, where: row.state != refunded, set: {state: complete}, as: is_in_time}
          - {if: not is_in_time, then: {call: haulier, key: [cancel, input.order], values: {action: cancel}}}
  haulage:
    operations:
      book:
        subscribe: book_truck
        steps:
          - {call: haulier, key: input.order}
          - {publish: truck_booked, values: {order: input.order}}
runtime:
  operations:
    saga.complete: {delivery: at_least_once, early_inputs: excluded}
    haulage.book: {delivery: at_least_once}
