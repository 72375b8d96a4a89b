# Faulty: force charges an order that is reserving, and on_reserved then charges it again under another key.
# expect shop.force/idempotency: not_proven
topics:
  reserve: {fields: {order_id: string}, identity: order_id}
  reserved: {fields: {order_id: string}, identity: order_id}
  overrides: {fields: {order_id: string}, identity: order_id}
  charges: {fields: {command_id: string, order_id: string}, identity: command_id}
externals:
  psp: {idempotency: by_key, once_per: step}
runtime:
  operations:
    shop.on_reserved: {delivery: at_least_once, early_inputs: excluded}
    shop.force: {delivery: at_least_once, early_inputs: excluded}
    stock.hold: {delivery: at_least_once}
    gateway.charge: {delivery: at_least_once}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, reserving, charging], is_forced: bool}, initial: absent}
    operations:
      start:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: orders, key: input.order_id, values: {status: reserving, is_forced: false}, on_conflict: ignore, as: is_mine}
              - {if: is_mine, then: {publish: reserve, outbox: events, values: {order_id: input.order_id}}}
      on_reserved:
        subscribe: reserved
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == reserving, set: {status: charging}, as: is_mine}
              - {if: is_mine, then: {publish: charges, outbox: events, values: {command_id: fresh(), order_id: input.order_id}}}
      force:
        subscribe: overrides
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == reserving and not row.is_forced, set: {is_forced: true}, as: is_mine}
              - {if: is_mine, then: {publish: charges, outbox: events, values: {command_id: fresh(), order_id: input.order_id}}}
  stock:
    tables:
      holds: {key: order_id, initial: absent}
    operations:
      hold:
        subscribe: reserve
        steps:
          - transaction:
              - {insert: holds, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: reserved, outbox: events, values: {order_id: input.order_id}}}
  gateway:
    operations:
      charge:
        subscribe: charges
        steps: {call: psp, key: input.command_id, values: {order_id: input.order_id}}
