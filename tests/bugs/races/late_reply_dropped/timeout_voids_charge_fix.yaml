# The timeout tells the provider to void the charge.
# expect orders.place/race_freedom: proven
# expect orders.place/idempotency: proven
topics:
  charge_commands:
    fields: {order_id: string}
    identity: [order_id]
  charged:
    fields: {order_id: string}
    identity: [order_id]
  voids:
    fields: {order_id: string}
    identity: [order_id]
externals:
  psp: {idempotency: by_key}
services:
  orders:
    tables:
      sagas:
        key: [order_id]
        columns:
          status: [waiting, confirmed, cancelled]
        initial: absent
    operations:
      place:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - insert: sagas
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
        - update: sagas
          key: input.order_id
          where: row.status == waiting
          set: {status: confirmed}
      time_out:
        poll: {table: sagas, where: row.status == waiting and expired()}
        steps:
        - transaction:
          - update: sagas
            key: input.order_id
            where: row.status == waiting
            set: {status: cancelled}
            as: is_ended
          - if: is_ended
            then:
              publish: voids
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
      void:
        subscribe: voids
        steps:
          call: psp
          key: [void, input.order_id]
          values: {action: void}
runtime:
  operations:
    orders.place: {routing: round_robin}
    orders.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    orders.time_out: {routing: round_robin}
    billing.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
