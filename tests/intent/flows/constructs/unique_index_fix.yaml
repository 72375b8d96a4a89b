# An index admits one invoice for an order.
# expect sale/invariants: proven
flows:
  sale: {key: id, counters: [invoiced], invariant: row.invoiced <= 1}
services:
  billing:
    tables:
      invoices: {key: invoice_id, columns: {id: string}, initial: absent, unique_indexes: {by_order: id}}
    operations:
      invoice:
        request: {fields: {id: string}, identity: id}
        steps: {insert: invoices, key: fresh(), values: {id: input.id}, on_conflict: ignore, counts: {sale.invoiced: input.id}}
runtime:
  operations:
    billing.invoice: {routing: round_robin}
