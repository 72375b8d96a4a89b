# The control for: two charges return one customer, for which an operation counts twice.
# expect welcome/invariants: not_proven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  paid: {fields: {order_id: string, customer: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
  vouchers: {idempotency: by_key, once_per: step}
flows:
  welcome: {key: customer, counters: [granted], invariant: row.granted <= 1}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: input.order_id, as: payment}
          - {publish: paid, values: {order_id: input.order_id, customer: payment.customer}}
  marketing:
    operations:
      grant:
        subscribe: paid
        steps:
          - {call: vouchers, key: input.order_id, counts: {welcome.granted: input.customer}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    marketing.grant: {delivery: at_least_once}
