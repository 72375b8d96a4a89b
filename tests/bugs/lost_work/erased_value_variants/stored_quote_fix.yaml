# The first attempt stores a quote, and each attempt charges the stored one.
# expect shop.buy/recoverability: proven
externals:
  rates: {idempotency: read_only}
  psp: {idempotency: by_key, transient_outcomes: busy}
services:
  shop:
    tables:
      quotes: {key: order_id, columns: {price: string, token: string, try_count: int}, initial: absent, bookkeeping: true}
    operations:
      buy:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - {call: rates, values: {sku: input.sku}, as: rate}
          - {insert: quotes, key: input.order_id, values: {price: rate.price, token: fresh(), try_count: 1}, on_conflict: update, set: {try_count: row.try_count + 1}}
          - {read: quotes, key: input.order_id, as: quote}
          - {call: psp, key: quote.token, values: {price: quote.price}, as: payment, on_timeout: {fail: timeout}}
          - {if: payment.outcome == busy, then: {fail: busy}}
