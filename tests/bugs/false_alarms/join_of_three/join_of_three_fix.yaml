# Each of three parts of a join sets its flag, and then tests for completion.
# expected failure: a call that a crashed peer has applied counts as lost
# expect shop.on_cleared/recoverability: proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
  packed:
    fields: {order_id: string}
    identity: [order_id]
  cleared:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      joins:
        key: [order_id]
        columns: {is_paid: bool, is_packed: bool, is_cleared: bool}
        initial: {is_paid: false, is_packed: false, is_cleared: false}
    operations:
      on_paid:
        subscribe: paid
        steps:
        - update: joins
          set: {is_paid: true}
          key: [input.order_id]
        - read: joins
          as: found
          key: [input.order_id]
        - if: found.is_paid and found.is_packed and found.is_cleared
          then:
          - {call: carrier, key: input.order_id}
      on_packed:
        subscribe: packed
        steps:
        - update: joins
          set: {is_packed: true}
          key: [input.order_id]
        - read: joins
          as: found
          key: [input.order_id]
        - if: found.is_paid and found.is_packed and found.is_cleared
          then:
          - {call: carrier, key: input.order_id}
      on_cleared:
        subscribe: cleared
        steps:
        - update: joins
          set: {is_cleared: true}
          key: [input.order_id]
        - read: joins
          as: found
          key: [input.order_id]
        - if: found.is_paid and found.is_packed and found.is_cleared
          then:
          - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shop.on_packed: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shop.on_cleared: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
