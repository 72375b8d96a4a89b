# `paid` arrives before `placed`, finds no order and is acknowledged. The order is never shipped.
# expect dispatch.on_paid/recoverability: not_proven
# expected failure: One handler for several kinds of event is never tested for early inputs, so a cancellation that overtakes its order is lost
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  dispatch:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      on_placed:
        subscribe: placed
        steps: {insert: orders, key: input.order_id, on_conflict: ignore}
      on_paid:
        subscribe: paid
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: exists(order), then: {call: carrier, key: input.order_id}}
runtime:
  operations:
    dispatch.on_placed: {delivery: at_least_once, early_inputs: possible}
    dispatch.on_paid: {delivery: at_least_once, early_inputs: possible}
