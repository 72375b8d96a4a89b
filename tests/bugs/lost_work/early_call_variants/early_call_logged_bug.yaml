# A cancellation overtakes its booking, and settles its input on not_found.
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
    outcomes: [ok, not_found]
    failed_outcomes: not_found
services:
  shop:
    tables:
      seen:
        key: [order_id]
        initial: absent
        bookkeeping: true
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
        - if: result.outcome == not_found
          then:
          - insert: seen
            on_conflict: ignore
            key: [input.order_id]
runtime:
  operations:
    shop.book: {routing: round_robin, delivery: at_least_once}
    shop.cancel: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
