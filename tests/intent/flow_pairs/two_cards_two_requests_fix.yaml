# Two customers can pay one shared invoice, each with a saved card; the bug keys by card.
# expect psp/once_per: proven
externals:
  psp: {idempotency: by_key, once_per: invoice_id}
services:
  billing:
    tables: {cards: {key: customer_id, columns: {card: string}, initial: absent}}
    operations:
      add_card:
        request: {fields: {customer_id: string, card: string}, identity: customer_id}
        steps: [{insert: cards, key: input.customer_id, values: {card: input.card}, on_conflict: ignore}]
      pay:
        request: {fields: {request_id: string, invoice_id: string, customer_id: string}, identity: request_id}
        steps:
          - {read: cards, key: input.customer_id, as: saved}
          - {if: exists(saved), then: [{call: psp, key: [input.invoice_id]}]}

