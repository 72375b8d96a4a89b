# After `pack` has shipped, a redelivery of `paid` ships the order again.
# expect shop.pay/idempotency: not_proven
topics:
  paid:
    fields: {order_id: string}
    identity: order_id
  packed:
    fields: {order_id: string}
    identity: order_id
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      parts:
        key: order_id
        columns: {is_paid: bool, is_packed: bool}
        initial: {is_paid: false, is_packed: false}
    operations:
      pay:
        subscribe: paid
        steps:
        - transaction:
          - update: parts
            key: input.order_id
            set: {is_paid: true}
          - {read: parts, key: input.order_id, as: part}
        - if: part.is_packed
          then:
          - call: carrier
            key: ['''paid''', input.order_id]
      pack:
        subscribe: packed
        steps:
        - transaction:
          - update: parts
            key: input.order_id
            set: {is_packed: true}
          - {read: parts, key: input.order_id, as: part}
        - if: part.is_paid
          then:
          - call: carrier
            key: ['''packed''', input.order_id]
runtime:
  operations:
    shop.pay: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.pack: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
