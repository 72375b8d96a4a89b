# The charge and the refund each ask a catalog for the price.
# expect shop.refund/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
  catalog: {idempotency: read_only}
services:
  shop:
    operations:
      charge:
        request: {fields: {request_id: string, order_id: string, sku: string}, identity: request_id}
        steps:
        - {call: catalog, values: {sku: input.sku}, as: item}
        - {call: psp, key: [charge, input.order_id], values: {amount: item.price}}
      refund:
        request: {fields: {request_id: string, order_id: string, sku: string}, identity: request_id}
        steps:
        - {call: catalog, values: {sku: input.sku}, as: item}
        - {call: psp, key: [refund, input.order_id], values: {amount: item.price}}
runtime:
  operations:
    shop.charge: {routing: round_robin}
    shop.refund: {routing: round_robin}
  externals:
    catalog: {dependent_answers: excluded}
