# Corrects this bug: A cancellation overtakes its booking, and settles its input on NOT_FOUND.
# expect shop.cancel/recoverability: proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
  cancelled:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key, transient_outcomes: NOT_FOUND}
services:
  shop:
    operations:
      book:
        subscribe: paid
        steps:
        - call: carrier
          key: [book, input.order_id]
          values: {action: book}
          as: result
        - if: result.outcome == NOT_FOUND
          then:
          - {fail: retry_later}
      cancel:
        subscribe: cancelled
        steps:
        - call: carrier
          key: [cancel, input.order_id]
          values: {action: cancel}
          as: result
        - if: result.outcome == NOT_FOUND
          then:
          - {fail: retry_later}
runtime:
  operations:
    shop.book: {routing: round_robin, delivery: at_least_once}
    shop.cancel: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
