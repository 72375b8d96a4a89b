# A line is added between two attempts, so the charge and the invoice have different sums.
# expect shop.close/recoverability: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      lines: {key: [cart_id, line_id], columns: {amount: int}}
      invoices: {key: cart_id, columns: {amount: int}, initial: absent}
    operations:
      add:
        request: {fields: {cart_id: string, line_id: string}, identity: [cart_id, line_id]}
        steps: {insert: lines, key: [input.cart_id, input.line_id], values: {amount: 1}, on_conflict: ignore}
      close:
        request: {fields: {cart_id: string}, identity: cart_id}
        steps:
          - {read: lines, prefix: input.cart_id, sum: row.amount, as: all}
          - {call: psp, key: input.cart_id, values: {amount: all.sum}}
          - {insert: invoices, key: input.cart_id, values: {amount: all.sum}, on_conflict: ignore}
