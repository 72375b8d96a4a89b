# The one message of each basket passes through another service.
# expect ordering.create/recoverability: not_disproven
topics:
  checkouts: {fields: {event_id: string, basket_id: string}, identity: event_id}
  approvals: {fields: {event_id: string, basket_id: string}, identity: event_id}
services:
  review:
    operations:
      approve:
        subscribe: checkouts
        steps: {publish: approvals, values: {event_id: input.event_id, basket_id: input.basket_id}}
  baskets:
    tables:
      baskets: {key: basket_id, columns: {status: [open, checked_out]}, initial: present}
    operations:
      check_out:
        request: {fields: {basket_id: string}, identity: basket_id}
        steps:
          - transaction:
              - {update: baskets, key: input.basket_id, where: row.status == open, set: {status: checked_out}, as: is_first}
              - {if: is_first, then: {publish: checkouts, outbox: outbox, values: {event_id: fresh(), basket_id: input.basket_id}}}
  ordering:
    tables:
      inbox: {key: event_id, initial: absent, bookkeeping: true}
      orders: {key: order_id, initial: absent}
    operations:
      create:
        subscribe: approvals
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: orders, key: input.basket_id}}
runtime:
  operations:
    ordering.create: {delivery: at_least_once}
