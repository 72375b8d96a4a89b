# The address of a closed order can change, so its stored tax is that of another address.
# expect exit: 3
externals:
  taxes: {idempotency: read_only}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns:
          address: string
          tax: string
          status: [open, closed]
        initial: present
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      move:
        request:
          fields: {request_id: string, order_id: string, address: string}
          identity: request_id
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: orders
              key: input.order_id
              set: {address: input.address}
      close:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - {read: orders, key: input.order_id, as: order}
        - {call: taxes, key: order.address, as: quote}
        - update: orders
          key: input.order_id
          where: row.status == open and row.address == order.address
          set: {status: closed, tax: quote.amount}
          as: is_closed
        - if: not is_closed and order.status == open
          then:
          - {fail: conflict}
runtime:
  operations:
    shop.move: {routing: round_robin}
    shop.close: {routing: round_robin}
