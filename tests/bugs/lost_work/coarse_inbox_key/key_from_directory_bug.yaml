# The inbox is keyed by the user that a directory returns, so a second order adds no points.
# expect l.add/recoverability: not_proven
services:
  l:
    tables:
      pts:
        key: user
        columns: {n: int}
        initial: present
      inbox: {key: id, bookkeeping: true, initial: absent}
    operations:
      add:
        subscribe: done
        steps:
        - call: crm
          values: {email: input.user}
          as: c
        - transaction:
          - {insert: inbox, key: c.user, on_conflict: ignore, as: n}
          - if: n
            then:
              update: pts
              key: c.user
              set: {n: row.n + 1}
externals:
  crm: {idempotency: read_only}
topics:
  done:
    fields: {order_id: string, user: string}
    identity: [order_id]
runtime:
  operations:
    l.add: {routing: round_robin, delivery: at_least_once}
