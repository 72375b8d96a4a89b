# A request and a poller charge under one key if an invoice has the identifier of an order.
# `find` only reads, with a derived key.
# expect shop.pay/recoverability: not_proven
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  shop:
    operations:
      pay:
        request: {fields: {order_id: string, amount: int}, identity: order_id}
        steps: {call: psp, key: input.order_id, values: {amount: input.amount}}
  billing:
    tables:
      invoices: {key: invoice_id, columns: {is_open: bool, amount: int}}
    operations:
      collect:
        poll: {table: invoices, where: row.is_open}
        steps:
          - {call: psp, key: input.invoice_id, values: {amount: input.amount}}
          - {update: invoices, key: input.invoice_id, set: {is_open: false}}
      find:
        request: {fields: {customer: string, month: string}, identity: [customer, month]}
        steps: {read: invoices, key: "derive(monthly, input.customer, input.month)"}
