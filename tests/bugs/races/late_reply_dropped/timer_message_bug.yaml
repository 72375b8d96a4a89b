# A timer message cancels the saga as a decline does, and a late success is ignored.
# expect orders.place/race_freedom: not_proven
topics:
  charge_commands:
    fields: {order_id: string}
    identity: [order_id]
  charged:
    fields:
      order_id: string
      result: [paid, declined]
    identity: [order_id]
  timers:
    fields: {order_id: string}
    identity: [order_id]
externals:
  psp:
    idempotency: by_key
    outcomes: [ok, declined]
    failed_outcomes: declined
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
            - publish: charge_commands
              outbox: commands
              values: {order_id: input.order_id}
            - publish: timers
              outbox: commands
              values: {order_id: input.order_id}
      confirm:
        subscribe: charged
        steps:
        - if: input.result == paid
          then:
            update: sagas
            key: input.order_id
            where: row.status == waiting
            set: {status: confirmed}
          else:
            update: sagas
            key: input.order_id
            where: row.status == waiting
            set: {status: cancelled}
      time_out:
        steps:
        - update: sagas
          key: input.order_id
          where: row.status == waiting
          set: {status: cancelled}
        subscribe: timers
  billing:
    operations:
      charge:
        subscribe: charge_commands
        steps:
        - {call: psp, key: input.order_id, as: charge}
        - if: charge.outcome == ok
          then:
            publish: charged
            values: {order_id: input.order_id, result: paid}
          else:
            publish: charged
            values: {order_id: input.order_id, result: declined}
runtime:
  operations:
    orders.place: {routing: round_robin}
    orders.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    orders.time_out: {routing: round_robin}
    billing.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
