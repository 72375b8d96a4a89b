# A cancellation overtakes its booking, and settles its input on NOT_FOUND.
# expect shop.cancel/recoverability: not_proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
  cancelled:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier:
    idempotency: by_key
    outcomes: [ok, NOT_FOUND]
    failed_outcomes: NOT_FOUND
services:
  shop:
    operations:
      book:
        subscribe: paid
        steps:
        - call: carrier
          key: [book, input.order_id]
          values: {action: book}
      cancel:
        subscribe: cancelled
        steps:
        - call: carrier
          key: [cancel, input.order_id]
          values: {action: cancel}
          as: result
runtime:
  operations:
    shop.book: {routing: round_robin, delivery: at_least_once}
    shop.cancel: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
