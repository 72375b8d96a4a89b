# `charge_key` is null only while the order is new: the statement that approves the order also stores the key.
# expect billing.charge/idempotency: proven
# expected failure: The relaxed initial rows lack the nulls that inserts store, so a call that never has a key is proven idempotent
topics:
  created: &order {fields: {order_id: string}, identity: order_id}
  approved: *order
  due: *order
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      orders: {key: order_id, columns: {status: [new, approved], charge_key: string}, initial: absent}
    operations:
      create:
        subscribe: created
        steps: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}
      approve:
        subscribe: approved
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: approved, charge_key: fresh()}}
      charge:
        subscribe: due
        steps:
          - {read: orders, key: input.order_id, as: order}
          - if: order.status == approved
            then: {call: psp, key: order.charge_key}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
