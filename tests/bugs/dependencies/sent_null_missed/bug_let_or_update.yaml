# `ok` is true without an update on the first path, so the row can be absent and `null` is sent.
# expect billing.charge/idempotency: not_proven
# expected failure: The analysis of sent values misses three ways to send `null`
topics:
  charges: {fields: {reference: string}, identity: reference}
externals:
  psp: {idempotency: by_key}
services:
  checkout:
    tables:
      orders: {key: order_id, columns: {reference: string, paid: bool}}
    operations:
      place:
        request: {fields: {order_id: string, is_free: bool}, identity: order_id}
        steps:
          - if: input.is_free
            then: {let: {ok: true}}
            else: {update: orders, key: input.order_id, set: {paid: true}, as: ok}
          - if: ok
            then:
              - {read: orders, key: input.order_id, as: order}
              - {publish: charges, values: {reference: order.reference}}
  billing:
    operations:
      charge:
        subscribe: charges
        steps: {call: psp, key: input.reference}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
