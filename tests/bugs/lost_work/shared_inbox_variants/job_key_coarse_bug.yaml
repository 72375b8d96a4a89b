# The job table's key is the customer, so the second order is never shipped.
# expect shop.place/recoverability: not_proven
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      jobs:
        key: id
        columns: {order_id: string, is_sent: bool}
        initial: absent
    operations:
      place:
        request:
          fields: {order_id: string, customer_id: string}
          identity: order_id
        steps:
        - insert: jobs
          key: input.customer_id
          values: {order_id: input.order_id, is_sent: false}
          on_conflict: ignore
      work:
        poll: {table: jobs, where: not row.is_sent}
        steps:
        - {call: carrier, key: input.order_id}
        - update: jobs
          key: input.id
          set: {is_sent: true}
runtime:
  operations:
    shop.place: {routing: round_robin}
    shop.work: {routing: round_robin}
