# `ship` reaches its update on a new order, but races with `refund` only on a paid one.
# expect shop.ship/race_freedom: disproven
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, refunded], is_shipped: bool}, initial: absent}
    operations:
      create:
        request: &request {fields: {request_id: string, order_id: string}, identity: request_id}
        steps: {insert: orders, key: input.order_id, values: {status: new, is_shipped: false}, on_conflict: ignore}
      pay:
        request: *request
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
      ship:
        request: *request
        steps:
          - {read: orders, key: input.order_id, as: order}
          - if: exists(order) and order.status != refunded
            then: {update: orders, key: input.order_id, set: {is_shipped: true}}
      refund:
        request: *request
        steps: {update: orders, key: input.order_id, where: row.status == paid and not row.is_shipped, set: {status: refunded}}
runtime: {operations: {shop.ship: {routing: round_robin}}}
