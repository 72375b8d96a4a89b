topics:
  ship:
    fields: {message_id: string, order_id: string}
    identity: [message_id]
services:
  app:
    tables:
      picks:
        key: [order_id]
        columns:
          status: [new, paid, shipped, cancelled]
        initial: absent
    operations:
      h:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - insert: picks
            values: {status: new}
            on_conflict: ignore
            as: n
            key: [input.order_id]
          - if: n
            then:
            - publish: ship
              outbox: o
              values: {message_id: fresh(), order_id: input.order_id}
      w:
        poll: {table: picks, where: row.status == new and expired()}
        steps:
        - transaction:
          - update: picks
            where: row.status == new
            set: {status: shipped}
            as: u
            key: [input.order_id]
          - if: u
            then:
            - publish: ship
              outbox: o
              values: {message_id: fresh(), order_id: input.order_id}
  b:
    tables:
      inbox:
        key: [event_id]
        bookkeeping: true
        initial: absent
      funds:
        key: [account_id]
        columns: {balance: int, updated_at: string}
        initial: present
    operations:
      c:
        subscribe: ship
        steps:
        - transaction:
          - insert: inbox
            key: [input.message_id]
            on_conflict: ignore
            as: n
          - if: n
            then:
            - update: funds
              key: [house]
              where: row.balance >= 5
              set: {balance: row.balance - 5, updated_at: fresh()}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    app.w: {routing: round_robin}
    b.c: {routing: round_robin, delivery: at_least_once}
