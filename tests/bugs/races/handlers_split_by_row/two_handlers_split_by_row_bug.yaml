# Two handlers of one message each test the payment method, so a change between them charges twice or never.
# expect bill.by_card/race_freedom: not_proven
externals:
  cards: {idempotency: by_key}
  debits: {idempotency: by_key}
topics:
  due: {fields: {invoice_id: string, customer_id: string}, identity: [invoice_id]}
services:
  bill:
    tables:
      customers: {key: [customer_id], columns: {method: [card, debit]}, initial: present}
      inbox: {key: [request_id], bookkeeping: true, initial: absent}
    operations:
      set_method:
        request: {fields: {request_id: string, customer_id: string, method: [card, debit]}, identity: [request_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: customers, key: input.customer_id, set: {method: input.method}}
      by_card:
        subscribe: due
        steps:
        - {read: customers, key: input.customer_id, as: customer}
        - {if: customer.method == card, then: [{call: cards, key: input.invoice_id}]}
      by_debit:
        subscribe: due
        steps:
        - {read: customers, key: input.customer_id, as: customer}
        - {if: customer.method == debit, then: [{call: debits, key: input.invoice_id}]}
runtime:
  operations:
    bill.set_method: {routing: round_robin}
    bill.by_card: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    bill.by_debit: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
