externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: dispatch.ship, values: {order_id: input.order_id}}
  dispatch:
    operations:
      ship:
        request: {fields: {order_id: string, dry_run: {optional: bool}}, identity: order_id}
        steps:
          - {if: input.dry_run, then: {return: ok}}
          - {call: carrier, key: input.order_id}
