# Each attempt of the sender publishes another message for the basket.
# expect ordering.create/recoverability: disproven
topics:
  checkouts: {fields: {event_id: string, basket_id: string}, identity: event_id}
services:
  baskets:
    tables:
      baskets: {key: basket_id, columns: {status: [open, checked_out]}, initial: present}
    operations:
      check_out:
        request: {fields: {basket_id: string}, identity: basket_id}
        steps:
          - transaction:
              - {update: baskets, key: input.basket_id, where: row.status == open, set: {status: checked_out}, as: is_first}
              - {publish: checkouts, outbox: outbox, values: {event_id: fresh(), basket_id: input.basket_id}}
  ordering:
    tables:
      inbox: {key: event_id, initial: absent, bookkeeping: true}
      orders: {key: order_id, initial: absent}
    operations:
      create:
        subscribe: checkouts
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: orders, key: input.basket_id}}
runtime:
  operations:
    ordering.create: {delivery: at_least_once}
