# A cancellation overtakes a booking that another service sends without a key.
# expect returns.cancel/recoverability: not_proven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
  cancelled: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: none, once_per: step, outcomes: [ok, not_found], failed_outcomes: not_found}
services:
  shop:
    operations:
      book:
        subscribe: paid
        steps: {call: carrier, values: {action: book, order_id: input.order_id}}
  returns:
    operations:
      cancel:
        subscribe: cancelled
        steps:
          - {call: carrier, values: {action: cancel, order_id: input.order_id}, as: result}
runtime:
  operations:
    shop.book: {routing: round_robin, delivery: at_least_once}
    returns.cancel: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
