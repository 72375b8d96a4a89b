# A standard order is charged, disputed, refunded and reopened, and a redelivery then charges it again. The shorter way
# back, `void`, is only for express orders, which `charge` skips.
# expect shop.charge/idempotency: not_proven
# expected failure: Guard reset by longer sequence
topics:
  orders: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns: {status: [new, paid, disputed, cancelled], is_express: bool, charge_count: int}
        initial: present
    operations:
      charge:
        subscribe: orders
        steps:
          - update: orders
            key: input.order_id
            where: row.status == new and not row.is_express
            set: {status: paid, charge_count: row.charge_count + 1}
      void:
        request: &request {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == paid and row.is_express, set: {status: cancelled}}
      dispute:
        request: *request
        steps: {update: orders, key: input.order_id, where: row.status == paid, set: {status: disputed}}
      refund:
        request: *request
        steps: {update: orders, key: input.order_id, where: row.status == disputed, set: {status: cancelled}}
      reopen:
        request: *request
        steps: {update: orders, key: input.order_id, where: row.status == cancelled, set: {status: new}}
runtime: {operations: {shop.charge: {delivery: at_least_once}}}
