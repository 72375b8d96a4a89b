# expect exit: 0
topics:
  charge_commands:
    fields: {unused_note: {optional: string}, order_id: string}
    identity: [order_id]
  charged:
    fields: {unused_note: {optional: string}, order_id: string}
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
          fields: {unused_note: {optional: string}, order_id: string}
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
        - update: sagas
          key: input.order_id
          where: row.status == waiting
          set: {status: cancelled}
  billing:
    operations:
      charge:
        subscribe: charge_commands
        steps:
        - {call: psp, key: input.order_id}
        - publish: charged
          values: {order_id: input.order_id}
runtime:
  operations:
    orders.place: {routing: round_robin}
    orders.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    orders.time_out: {routing: round_robin}
    billing.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
