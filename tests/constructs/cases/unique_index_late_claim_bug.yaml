# expect shop.pay/race_freedom: not_proven
# Two requests pay by different methods, and the loser conflicts on the index first.
externals:
  psp: {idempotency: by_key, once_per: order_id}
  bank: {idempotency: by_key, once_per: order_id}
services:
  shop:
    tables:
      payments:
        key: order_id
        columns: {method: [card, bank], invoice_id: string}
        unique_indexes: {by_invoice: invoice_id}
        initial: absent
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string, method: [card, bank]}, identity: request_id}
        steps:
          - {read: payments, key: input.order_id, as: payment}
          - {if: exists(payment), then: {return: already_paid}}
          - if: input.method == card
            then: {call: psp, key: input.order_id}
            else: {call: bank, key: input.order_id}
          - {insert: payments, key: input.order_id, values: {method: input.method, invoice_id: "derive(invoice, input.order_id)"}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
