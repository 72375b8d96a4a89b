# The insert depends on a compare-and-set of a version that the rival raises.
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
      create_inbox: {key: id, initial: absent, bookkeeping: true}
      close_inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      create:
        request:
          fields: {oid: string}
          identity: oid
        steps:
        - isolation: read_committed
          transaction:
          - {insert: create_inbox, key: input.oid, on_conflict: ignore, as: is_first}
          - if: is_first
            then:
            - {read: orders, key: input.oid, as: o}
            - if: o.status != open
              then:
              - {return: ok}
            - update: orders
              key: input.oid
              set: {version: row.version + 1}
              where: row.version == o.version
              as: won
            - if: not won
              then:
              - {fail: conflict}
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
          - {insert: close_inbox, key: input.oid, on_conflict: ignore, as: is_first}
          - if: is_first
            then:
            - update: orders
              key: input.oid
              set: {status: closed, version: row.version + 1}
            - update: tasks
              key: input.oid
              set: {status: closed}
runtime:
  operations:
    app.create: {routing: round_robin, delivery: at_least_once}
    app.close: {routing: round_robin, delivery: at_least_once}
  services:
    app: {lock_wait: bounded, connection_loss: excluded}
