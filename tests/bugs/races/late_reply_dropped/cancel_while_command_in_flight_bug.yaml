# A cancellation while the charge command is queued refunds nothing, and the reply is dropped.
# expect orders.place/race_freedom: not_proven
topics:
  charge_commands:
    fields: {order_id: string}
    identity: [order_id]
  charged:
    fields: {order_id: string}
    identity: [order_id]
  refund_commands:
    fields: {order_id: string}
    identity: [order_id]
externals:
  psp: {idempotency: by_key}
  refunds: {idempotency: by_key}
services:
  orders:
    tables:
      orders:
        key: [order_id]
        columns:
          status: [waiting, paid, cancelled]
        initial: absent
    operations:
      place:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - insert: orders
            key: input.order_id
            values: {status: waiting}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              publish: charge_commands
              outbox: commands
              values: {order_id: input.order_id}
      confirm:
        subscribe: charged
        steps:
        - update: orders
          key: input.order_id
          where: row.status == waiting
          set: {status: paid}
      cancel:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - {read: orders, key: input.order_id, for_update: true, as: order}
          - if: not exists(order)
            then: {return: missing}
          - update: orders
            key: input.order_id
            set: {status: cancelled}
          - if: order.status == paid
            then:
              publish: refund_commands
              outbox: commands
              values: {order_id: input.order_id}
  billing:
    operations:
      charge:
        subscribe: charge_commands
        steps:
        - {call: psp, key: input.order_id}
        - publish: charged
          values: {order_id: input.order_id}
      refund:
        subscribe: refund_commands
        steps:
        - {call: refunds, key: input.order_id}
runtime:
  operations:
    orders.place: {routing: round_robin}
    orders.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    orders.cancel: {routing: round_robin}
    billing.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    billing.refund: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
