# The `assume` discards the second charge itself, which the model's own step makes.
# expect sale/invariants: not_proven
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged], invariant: row.charged <= 1, assume: {invariant: row.charged < 2}, covers: psp}
services:
  billing:
    operations:
      charge:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps: {call: psp, key: input.request_id, counts: {sale.charged: input.order_id}}
