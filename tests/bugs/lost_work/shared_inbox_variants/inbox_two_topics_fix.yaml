# Each operation has its own mark.
# expect shop.credit/recoverability: proven
topics:
  paid:
    fields: {order_id: string}
    identity: order_id
  refunded:
    fields: {order_id: string}
    identity: order_id
services:
  shop:
    tables:
      inbox:
        key: [handler, order_id]
        initial: absent
        bookkeeping: true
      invoices: {key: order_id, initial: absent}
      credit_notes: {key: order_id, initial: absent}
    operations:
      invoice:
        subscribe: paid
        steps:
        - transaction:
          - insert: inbox
            key: ['''orders''', input.order_id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - {insert: invoices, key: input.order_id}
      credit:
        subscribe: refunded
        steps:
        - transaction:
          - insert: inbox
            key: ['''credit''', input.order_id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - {insert: credit_notes, key: input.order_id}
runtime:
  operations:
    shop.invoice: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.credit: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
