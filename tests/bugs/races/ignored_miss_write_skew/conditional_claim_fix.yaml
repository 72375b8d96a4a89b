# The insert depends on a conditional update of the order.
# expect app.create/race_freedom: proven
services:
  app:
    tables:
      orders:
        key: [oid]
        columns:
          status: [open, planned, closed]
          version: int
        initial: present
      tasks:
        key: [oid]
        columns:
          status: [open, closed]
        initial: absent
    operations:
      create:
        request:
          fields: {oid: string}
          identity: oid
        steps:
        - isolation: read_committed
          transaction:
          - {read: orders, key: input.oid, as: o}
          - if: o.status != open
            then:
            - {return: ok}
          - update: orders
            key: input.oid
            set: {status: planned}
            where: row.status == open
            as: won
          - if: won
            then:
            - insert: tasks
              key: input.oid
              values: {status: open}
              on_conflict: ignore
      close:
        request:
          fields: {oid: string}
          identity: oid
        steps:
        - isolation: read_committed
          transaction:
          - update: orders
            key: input.oid
            set: {status: closed}
          - update: tasks
            key: input.oid
            set: {status: closed}
runtime:
  operations:
    app.create: {routing: round_robin, delivery: at_least_once}
    app.close: {routing: round_robin, delivery: at_least_once}
  services:
    app: {lock_wait: bounded, connection_loss: excluded}
