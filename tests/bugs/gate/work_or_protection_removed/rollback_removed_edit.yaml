# An order for a missing cart commits its row. The retry finds that row and returns ok, although
# nothing was ordered.
# expect exit: 3
topics:
  ordered:
    fields: {order_id: string, cart_id: string, count: int}
    identity: [order_id]
services:
  cart:
    tables:
      carts:
        key: [cart_id]
        columns: {count: int}
        initial: any
      inbox:
        key: [request_id]
        bookkeeping: true
        initial: absent
      orders:
        key: [order_id]
        bookkeeping: true
        initial: absent
    operations:
      add:
        request:
          fields: {request_id: string, cart_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then:
            - {return: ok}
          - insert: carts
            key: input.cart_id
            values: {count: 1}
            on_conflict: update
            set: {count: row.count + 1}
      checkout:
        request:
          fields: {order_id: string, cart_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - {insert: orders, key: input.order_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then:
            - {return: ok}
          - {read: carts, key: input.cart_id, as: cart, for_update: true}
          - if: not exists(cart)
            then:
            - {return: empty, rollback: false}
          - {delete: carts, key: input.cart_id}
          - publish: ordered
            outbox: events
            values: {order_id: input.order_id, cart_id: input.cart_id, count: cart.count}
runtime:
  operations:
    cart.add: {routing: round_robin}
    cart.checkout: {routing: round_robin}
