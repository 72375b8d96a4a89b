# A charge under a generated identifier is refunded by a request that names it; the bug's key is the request.
# expect sale/invariants: disproven
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [refunded], invariant: row.refunded <= 1, covers: psp}
services:
  orders:
    tables: {tickets: {key: ticket_id, columns: {order_id: string}, initial: absent}}
    operations:
      open_ticket:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - let: {ticket: fresh()}
          - {insert: tickets, key: ticket, values: {order_id: input.order_id}}
          - {return: ok, values: {ticket_id: ticket}}
      approve:
        request: {fields: {ticket_id: string}, identity: ticket_id}
        steps:
          - {read: tickets, key: input.ticket_id, as: stored}
          - {if: exists(stored), then: [{call: psp, key: input.ticket_id, counts: {sale.refunded: stored.order_id}}]}

