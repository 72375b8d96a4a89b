# The inbox row commits before the work. A crash between the two loses the shipment for good.
# expect shipping.ship/recoverability: not_proven
# expected failure: Work that depends on a value of a call's result can be lost, and recoverability is proven
topics:
  paid_orders: {fields: {order_id: string, address: string}, identity: order_id}
externals:
  routing: {idempotency: read_only}
  carrier: {idempotency: by_key}
services:
  shipping:
    tables:
      inbox: {key: order_id, bookkeeping: true, initial: absent}
      depots: {key: depot_id, columns: {account: string}}
    operations:
      ship:
        subscribe: paid_orders
        steps:
          - {call: routing, values: {address: input.address}, as: route}
          - {read: depots, key: route.depot_id, as: depot}
          - {if: not exists(depot), then: {return: unserved}}
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then: {call: carrier, key: input.order_id, values: {account: depot.account}}
runtime:
  operations:
    shipping.ship: {delivery: at_least_once, routing: round_robin}
