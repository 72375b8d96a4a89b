topics:
  approved: {fields: {order_id: string}, identity: order_id}
  rejected: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  orders:
    operations:
      decide:
        request: {fields: {order_id: string, is_paid: bool}, identity: order_id}
        steps:
          - if: input.is_paid
            then: {publish: approved, values: {order_id: input.order_id}}
            else: {publish: rejected, values: {order_id: input.order_id}}
  dispatch:
    operations:
      ship:
        subscribe: approved
        steps: {call: carrier, key: input.order_id}
runtime:
  operations:
    dispatch.ship: {delivery: at_least_once}
