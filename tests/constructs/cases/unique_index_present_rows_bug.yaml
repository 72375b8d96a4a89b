# expect billing.charge/recoverability: not_proven
# A row for each primary key is no row for each order. A crash after the insert loses the charge.
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      payments: {key: payment_id, columns: {order_id: string}, unique_indexes: {by_order: order_id}, initial: present}
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: payments, key: fresh(), values: {order_id: input.order_id}, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {call: psp, key: input.order_id}}
