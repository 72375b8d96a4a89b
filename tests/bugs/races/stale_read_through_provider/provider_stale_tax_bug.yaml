# Tax is computed by a provider from an address that has changed since.
# expect shop.close/race_freedom: not_proven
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
              where: row.status == open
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
          where: row.status == open
          set: {status: closed, tax: quote.amount}
          as: is_closed
runtime:
  operations:
    shop.move: {routing: round_robin}
    shop.close: {routing: round_robin}
