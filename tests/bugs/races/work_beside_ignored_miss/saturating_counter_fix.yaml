# A counter stops at 0, and each input is published anyway.
# expect app.mark/race_freedom: proven
# expected failure: a counter that stops at its limit has the steps of a stock
topics:
  seen:
    fields: {id: string}
    identity: id
services:
  app:
    tables:
      customers:
        key: [cid]
        columns:
          status: [lead, active]
          orders: int
          unread: int
        initial: present
      mark_inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      mark:
        request:
          fields: {id: string, cid: string}
          identity: id
        steps:
        - isolation: read_committed
          transaction:
          - {insert: mark_inbox, key: input.id, on_conflict: ignore, as: is_first}
          - if: is_first
            then:
            - update: customers
              key: input.cid
              set: {unread: row.unread - 1}
              where: row.unread > 0
            - publish: seen
              outbox: events
              values: {id: input.id}
runtime:
  operations:
    app.mark: {routing: round_robin, delivery: at_least_once}
  services:
    app: {lock_wait: bounded, connection_loss: excluded}
