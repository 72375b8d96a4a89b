# A refund whose identifier is that of an order passes for a repeat of its charge.
# expect billing.refund/recoverability: unknown
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    tables:
      charges: {key: order_id, columns: {is_sent: bool}, initial: absent}
      refunds: {key: refund_id, columns: {is_sent: bool}, initial: absent}
    operations:
      order:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: charges, key: input.order_id, values: {is_sent: false}, on_conflict: ignore}
      cancel:
        request: {fields: {refund_id: string}, identity: refund_id}
        steps: {insert: refunds, key: input.refund_id, values: {is_sent: false}, on_conflict: ignore}
      charge:
        poll: {table: charges, where: not row.is_sent}
        steps:
          - {call: psp, key: input.order_id, values: {action: charge}}
          - {update: charges, key: input.order_id, set: {is_sent: true}}
      refund:
        poll: {table: refunds, where: not row.is_sent}
        steps:
          - {call: psp, key: input.refund_id, values: {action: refund}}
          - {update: refunds, key: input.refund_id, set: {is_sent: true}}
