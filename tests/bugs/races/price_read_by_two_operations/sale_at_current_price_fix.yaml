# A purchase and a sale each need the current price.
# expect shop.buy/race_freedom: proven
# expect shop.sell/race_freedom: proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      prices: {key: sku, columns: {price: int}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      buy:
        request: {fields: {request_id: string, order_id: string, sku: string}, identity: request_id}
        steps:
        - {read: prices, key: input.sku, as: item}
        - {call: psp, key: [buy, input.order_id], values: {amount: item.price}}
      sell:
        request: {fields: {request_id: string, order_id: string, sku: string}, identity: request_id}
        steps:
        - {read: prices, key: input.sku, as: item, bookkeeping: true}
        - {call: psp, key: [sell, input.order_id], values: {amount: item.price}}
      set_price:
        request: {fields: {request_id: string, sku: string, price: int}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [set_price, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: prices, key: input.sku, set: {price: input.price}}
runtime:
  operations:
    shop.buy: {routing: round_robin}
    shop.sell: {routing: round_robin}
    shop.set_price: {routing: round_robin}
