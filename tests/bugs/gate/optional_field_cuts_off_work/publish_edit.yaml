# expect exit: 3
topics:
  shipments: {fields: {order_id: string, dry_run: {optional: bool}}, identity: order_id}
externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {publish: shipments, values: {order_id: input.order_id, dry_run: true}}
  dispatch:
    operations:
      ship:
        subscribe: shipments
        steps:
          - {if: input.dry_run, then: {return: ok}}
          - {call: carrier, key: input.order_id}
runtime:
  operations:
    dispatch.ship: {delivery: at_least_once}
