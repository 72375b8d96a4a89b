# The callee returns null for an order without a prepayment, which is then charged without a key.
# The callee's rejection is handled first, and that hides the test for null.
# expect billing.charge/idempotency: not_proven
# expected failure: A test of a call's result for `null` is taken to be false if the call has a fault that the handler deals with first
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: none}
services:
  accounts:
    tables:
      orders: {key: order_id, columns: {prepayment_id: {optional: string}}}
    operations:
      describe:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: not exists(order), then: {return: missing, rejected: true}}
          - {return: ok, values: {prepayment_id: order.prepayment_id}}
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: accounts.describe, values: {order_id: input.order_id}, as: order}
          - {if: order.outcome == missing, then: {return: ok}}
          - {if: order.prepayment_id == null, then: {call: psp}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
