# A sweeper refunds the amount of a pending payment.
# expect shop.start/idempotency: proven
topics:
  commands:
    fields:
      event_id: string
      order_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
  paid:
    fields: {order_id: string}
    identity: [order_id]
externals:
  bank: {idempotency: by_key, on_mismatch: replay, once_per: [action, order_id]}
services:
  shop:
    tables:
      payments:
        key: [order_id]
        columns:
          status: [new, done]
          amount:
            int: {min: 1}
        initial: absent
    operations:
      start:
        request:
          fields:
            order_id: string
            amount:
              int: {min: 1}
          identity: [order_id]
        steps:
        - transaction:
          - insert: payments
            values: {status: new, amount: input.amount}
            on_conflict: ignore
            as: is_first
            key: [input.order_id]
          - if: is_first
            then:
            - publish: commands
              values: {event_id: fresh(), order_id: input.order_id, amount: input.amount}
              outbox: events
      finish:
        subscribe: paid
        steps:
        - update: payments
          where: row.status == new
          set: {status: done}
          as: is_done
          key: [input.order_id]
      sweep:
        poll: {table: payments, where: row.status == new and expired()}
        steps:
        - call: bank
          key: [refund, input.order_id]
          counts: {bank: [refund, input.order_id]}
          values: {amount: input.amount}
        - update: payments
          where: row.status == new
          set: {status: done}
          as: is_done
          key: [input.order_id]
  billing:
    operations:
      pay:
        subscribe: commands
        steps:
        - call: bank
          key: [pay, input.order_id]
          counts: {bank: [pay, input.order_id]}
          values: {amount: input.amount}
        - publish: paid
          values: {order_id: input.order_id}
        requires:
          idempotency: {key: order_id}
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.finish: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    billing.pay: {routing: round_robin, delivery: at_least_once}
    shop.sweep: {routing: round_robin}
