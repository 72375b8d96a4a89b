# The repeat of this sender is harmless, since its token is never null.
# expect shop.place/idempotency: not_disproven
# expected failure: A counterexample across operations delivers another message than the one that was sent
topics:
  invoices: {fields: {order_id: string, token: {optional: string}}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {publish: invoices, values: {order_id: input.order_id, token: input.order_id}}
  billing:
    operations:
      charge:
        subscribe: invoices
        steps: {call: psp, key: input.token}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
