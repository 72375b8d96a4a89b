# If the price is unchanged, each retry charges again.
# expect shop.place/idempotency: not_proven
# expected failure: A number that a call returns never equals a number, so every step behind "the price is unchanged" is proven unchecked
externals:
  psp: {idempotency: none}
  pricing: {idempotency: read_only}
services:
  shop:
    tables:
      quotes: {key: order_id, columns: {price: int}, initial: absent, bookkeeping: true}
    operations:
      place:
        request: {fields: {order_id: string, amount: int}, identity: order_id}
        steps:
          - {call: pricing, key: input.order_id, as: quote}
          - {insert: quotes, key: input.order_id, values: {price: quote.price}, on_conflict: ignore}
          - {read: quotes, key: input.order_id, as: stored}
          - {if: stored.price != input.amount, then: {return: price_changed}}
          - {call: psp, values: {amount: input.amount}}
