# Each setup input needs the row of the previous one.
# expect shop.ship/idempotency: not_proven
externals:
  carrier: {idempotency: none}
services:
  shop:
    tables:
      users: {key: id, initial: absent}
      carts: {key: id, initial: absent}
      orders: {key: id, initial: absent}
      payments: {key: id, initial: absent}
    operations:
      register:
        request: &request {fields: {id: string}, identity: id}
        steps: {insert: users, key: input.id, on_conflict: ignore}
      shop:
        request: *request
        steps: [{read: users, key: input.id, as: found}, {if: exists(found), then: {insert: carts, key: input.id, on_conflict: ignore}}]
      order:
        request: *request
        steps: [{read: carts, key: input.id, as: found}, {if: exists(found), then: {insert: orders, key: input.id, on_conflict: ignore}}]
      pay:
        request: *request
        steps: [{read: orders, key: input.id, as: found}, {if: exists(found), then: {insert: payments, key: input.id, on_conflict: ignore}}]
      ship:
        request: *request
        steps:
          - {read: users, key: input.id}
          - {read: carts, key: input.id}
          - {read: orders, key: input.id}
          - {read: payments, key: input.id, as: found}
          - {if: exists(found), then: {call: carrier}}
