# The charge overtakes the flag that selects its amount.
# expect shop.bill/recoverability: not_proven
topics:
  discount_events:
    fields: {order_id: string}
    identity: [order_id]
  bill_events:
    fields: {order_id: string}
    identity: [order_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns: {has_discount: bool}
        initial: {has_discount: false}
    operations:
      discount:
        subscribe: discount_events
        steps:
        - update: orders
          key: input.order_id
          set: {has_discount: true}
      bill:
        subscribe: bill_events
        steps:
        - {read: orders, key: input.order_id, as: o}
        - if: o.has_discount
          then:
            let: {total: 80}
          else:
            let: {total: 100}
        - call: psp
          key: input.order_id
          values: {total: total}
runtime:
  operations:
    shop.discount: {delivery: at_least_once, early_inputs: excluded}
    shop.bill: {delivery: at_least_once, early_inputs: possible}
