# Both reads are from the primary.
# expect shop.confirm/invariants: proven
services:
  shop:
    tables:
      holds: {key: order_id, retention: 1h}
      orders: {key: order_id, initial: absent, columns: {was_held: bool, is_held: bool}, invariant: row.is_held or not row.was_held}
    operations:
      confirm:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: holds, key: input.order_id, as: hold}
          - {read: holds, key: input.order_id, as: copy}
          - {insert: orders, key: input.order_id, values: {was_held: exists(copy), is_held: exists(hold)}, on_conflict: ignore}
runtime: {operations: {shop.confirm: {routing: round_robin, retry_window: 1m}}}
