# A correct design: the row exists once the call has returned.
# expect shop.place/recoverability: not_disproven
# expected failure: A caller that reads what its callee wrote is disproven by an execution that cannot happen
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      invoices: {key: order_id, columns: {amount: int}, initial: absent}
    operations:
      create_invoice:
        request: {fields: {order_id: string, amount: int}, identity: order_id}
        steps: {insert: invoices, key: input.order_id, values: {amount: input.amount}, on_conflict: ignore}
      place:
        request: {fields: {order_id: string, amount: int}, identity: order_id}
        steps:
          - {call: shop.create_invoice, values: {order_id: input.order_id, amount: input.amount}}
          - {read: invoices, key: input.order_id, as: invoice}
          - {if: exists(invoice), then: {call: psp, key: input.order_id, values: {amount: invoice.amount}, required: true}}
