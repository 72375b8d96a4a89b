# The newest message chooses the status, and a change event follows.
# expect app.h/recoverability: proven
topics:
  out:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
  t:
    fields:
      event_id: string
      order_id: string
      version: sequence
      kind: [created, removed]
    identity: [event_id]
services:
  app:
    tables:
      counters:
        key: [account_id]
        columns: {last: int}
        initial: present
      orders:
        key: [order_id]
        columns:
          status: [new, paid, shipped, cancelled]
        initial: {status: new}
    operations:
      h:
        subscribe: t
        steps:
        - transaction:
          - update: counters
            key: [input.order_id]
            where: row.last < input.version
            set: {last: input.version}
            as: u
          - if: u
            then:
            - if: input.kind == created
              then:
              - update: orders
                set: {status: paid}
                key: [input.order_id]
              else:
              - update: orders
                set: {status: cancelled}
                key: [input.order_id]
            - publish: out
              outbox: events
              values: {event_id: input.event_id, order_id: input.order_id}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
