# A cancellation locks the order, sees that it is paid, refunds it and commits. It marks the order as refunded in a later statement.
# Two requests, without a fault, both refund the order. Everything is proven; without `for_update`, race_freedom is disproven.
# It is missed by the exact definition in races.md, since neither call is stale when it is sent. No document lists this miss.
# expect s.cancel/race_freedom: disproven
# expected failure: A lock that ends before the mark is written turns a double refund into a proof
externals:
  psp: {idempotency: by_key}
services:
  s:
    tables:
      orders: {key: order_id, columns: {status: [paid, refunded]}, initial: present}
    operations:
      cancel:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
          - transaction:
              - {read: orders, key: input.order_id, for_update: true, as: o}
              - {if: o.status != paid, then: {return: ok}}
              - {call: psp, key: input.request_id}
          - {update: orders, key: input.order_id, set: {status: refunded}}
runtime:
  operations:
    s.cancel: {routing: round_robin}
