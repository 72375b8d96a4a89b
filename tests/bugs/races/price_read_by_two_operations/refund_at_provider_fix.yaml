# The refund sends the amount that the charge has stored.
# expect shop.charge/race_freedom: proven
# expect shop.refund/race_freedom: proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      prices: {key: sku, columns: {price: int}, initial: present}
      payments: {key: order_id, columns: {amount: int}, initial: absent}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      charge:
        request: {fields: {request_id: string, order_id: string, sku: string}, identity: request_id}
        steps:
        - {read: prices, key: input.sku, as: item}
        - {insert: payments, key: input.order_id, values: {amount: item.price}, on_conflict: ignore}
        - {read: payments, key: input.order_id, as: payment}
        - {call: psp, key: [charge, input.order_id], values: {amount: payment.amount}}
      refund:
        request: {fields: {request_id: string, order_id: string, sku: string}, identity: request_id}
        steps:
        - {read: payments, key: input.order_id, as: payment}
        - {if: not exists(payment), then: {fail: not_charged}}
        - {call: psp, key: [refund, input.order_id], values: {amount: payment.amount}}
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
    shop.charge: {routing: round_robin}
    shop.refund: {routing: round_robin}
    shop.set_price: {routing: round_robin}
