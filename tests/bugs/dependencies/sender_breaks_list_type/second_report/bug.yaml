# checkout sends `voucher`, which the topic does not list. billing then takes `else`, and a
# redelivery calls `manual` twice.
# expect billing.charge/idempotency: not_proven
# expected failure: A sender can send a value outside a field's list type, and the receiver is proven without that value
topics:
  payments: {fields: {order_id: string, method: [card, invoice]}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  ledger: {idempotency: by_key}
  manual: {idempotency: none}
services:
  checkout:
    operations:
      place:
        request: {fields: {order_id: string, method: [card, invoice, voucher]}, identity: order_id}
        steps:
          - {publish: payments, values: {order_id: input.order_id, method: input.method}}
  billing:
    operations:
      charge:
        subscribe: payments
        steps:
          - match: input.method
            cases:
              card: [{call: psp, key: input.order_id}]
              invoice: [{call: ledger, key: input.order_id}]
            else:
              - {call: manual, values: {order_id: input.order_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
