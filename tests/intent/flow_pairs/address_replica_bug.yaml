# A replica of addresses feeds the key of a label; the address service publishes each change.
# expect labels/once_per: disproven
topics:
  addresses: {fields: {event_id: string, customer_id: string, address: string}, identity: event_id}
  packed: {fields: {order_id: string, customer_id: string}, identity: order_id}
externals:
  labels: {idempotency: by_key, once_per: order_id}
services:
  customers:
    operations:
      move: {request: {fields: {request_id: string, customer_id: string, address: string}, identity: request_id}, steps: [{publish: addresses, values: {event_id: input.request_id, customer_id: input.customer_id, address: input.address}}]}
  shipping:
    tables: {addresses: {key: customer_id, columns: {address: string}, initial: absent}}
    operations:
      copy: {subscribe: addresses, steps: [{insert: addresses, key: input.customer_id, values: {address: input.address}, on_conflict: update}]}
      buy:
        subscribe: packed
        steps:
          - {read: addresses, key: input.customer_id, as: saved}
          - {if: not exists(saved), then: [{fail: early}]}
          - {call: labels, key: [input.order_id, saved.address]}
runtime:
  operations:
    shipping.copy: {delivery: at_least_once}
    shipping.buy: {delivery: at_least_once}
