# After a timeout the caller books with a second carrier, which is another service.
# expect front.book/idempotency: disproven
externals:
  a: {idempotency: by_key}
  b: {idempotency: by_key}
services:
  front:
    operations:
      book:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - call: first.book
            values: {order_id: input.order_id}
            on_timeout: {call: second.book, values: {order_id: input.order_id}}
  first:
    operations:
      book: {request: {fields: {order_id: string}, identity: order_id}, steps: {call: a, key: input.order_id}}
  second:
    operations:
      book: {request: {fields: {order_id: string}, identity: order_id}, steps: {call: b, key: input.order_id}}
