# Orders and subscriptions both have numeric identifiers as keys at one provider.
# expect sale/invariants: disproven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  renewed: {fields: {invoice_id: string}, identity: invoice_id}
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
flows:
  sale: {key: [kind, id], counters: [ordered, charged], final_state: row.ordered == row.charged, covers: psp}
services:
  billing:
    operations:
      pay: {subscribe: placed, counts: {sale.ordered: [order, input.order_id]}, steps: [{call: psp, key: input.order_id, counts: {sale.charged: [order, input.order_id]}}]}
  renewals:
    operations:
      pay: {subscribe: renewed, counts: {sale.ordered: [invoice, input.invoice_id]}, steps: [{call: psp, key: input.invoice_id, counts: {sale.charged: [invoice, input.invoice_id]}}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
    renewals.pay: {delivery: at_least_once}
