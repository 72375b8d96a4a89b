# expect exit: 1
topics:
  shipments: {fields: {order_id: string}, open: true, identity: order_id}
  notices: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  orders:
    tables: {orders: {key: order_id, initial: absent}}
    operations:
      place:
        request: {fields: {order_id: string, is_express: bool}, identity: order_id}
        steps:
          - {publish: shipments, values: {order_id: input.order_id}}
          - {publish: notices, values: {order_id: input.order_id}}
  dispatch:
    operations:
      ship:
        subscribe: notices
        steps: {call: carrier, key: input.order_id}
runtime:
  operations:
    dispatch.ship: {delivery: at_least_once}
