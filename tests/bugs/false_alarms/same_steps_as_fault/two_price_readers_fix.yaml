# Correct: checkout charges the current price, and a quote mails it.
# expected failure: a faulty design has the same steps
# expect shop.buy/race_freedom: proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  mailer: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      products: {key: sku, columns: {price: int}, initial: present}
    operations:
      buy:
        request: {fields: {request_id: string, sku: string, user_id: string}, identity: request_id}
        steps:
          - {read: products, key: input.sku, as: p}
          - {call: psp, key: input.request_id, values: {user: input.user_id, amount: p.price}}
      quote:
        request: {fields: {request_id: string, sku: string, user_id: string}, identity: request_id}
        steps:
          - {read: products, key: input.sku, as: p}
          - {call: mailer, key: input.request_id, values: {user: input.user_id, price: p.price}}
      set_price:
        request: {fields: {sku: string, price: int, version: sequence}, identity: [sku, version]}
        requires: {idempotency: false, race_freedom: false}
        steps: {update: products, key: input.sku, set: {price: input.price}}
