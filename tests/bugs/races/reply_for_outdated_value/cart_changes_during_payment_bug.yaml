# The cart grows while its charge is in flight, and the reply marks the larger cart as paid.
# expect shop.submit/race_freedom: not_proven
topics:
  charge_commands:
    fields: {cart_id: string, amount: int}
    identity: [cart_id]
  charged:
    fields: {cart_id: string}
    identity: [cart_id]
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      carts:
        key: [cart_id]
        columns: {total: int, is_submitted: bool, is_paid: bool}
        initial: {is_submitted: false, is_paid: false}
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      add:
        request:
          fields:
            request_id: string
            cart_id: string
            price:
              int: {min: 1}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: carts
            key: input.cart_id
            where: not row.is_paid
            set: {total: row.total + input.price}
      submit:
        request:
          fields: {cart_id: string}
          identity: [cart_id]
        steps:
        - transaction:
          - update: carts
            key: input.cart_id
            where: not row.is_submitted
            set: {is_submitted: true}
            as: is_first
          - {read: carts, key: input.cart_id, as: cart}
          - if: is_first and exists(cart)
            then:
              publish: charge_commands
              outbox: commands
              values: {cart_id: input.cart_id, amount: cart.total}
      confirm:
        subscribe: charged
        steps:
        - update: carts
          key: input.cart_id
          set: {is_paid: true}
  billing:
    operations:
      charge:
        subscribe: charge_commands
        steps:
        - call: psp
          key: input.cart_id
          values: {amount: input.amount}
        - publish: charged
          values: {cart_id: input.cart_id}
runtime:
  operations:
    shop.add: {routing: round_robin}
    shop.submit: {routing: round_robin}
    shop.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    billing.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
