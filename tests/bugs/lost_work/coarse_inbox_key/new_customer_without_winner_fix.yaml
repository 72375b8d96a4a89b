# Correct: Each order is charged, and the first one counts a new customer
# expect app.h/recoverability: proven
# expected failure: work that is due once has the steps of a coarse key
topics:
  t:
    fields: {order_id: string, user_id: string}
    identity: [order_id]
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables:
      seen:
        key: [user_id]
        bookkeeping: true
        initial: absent
      counters:
        key: [account_id]
        columns: {last: int}
        initial: present
    operations:
      h:
        subscribe: t
        steps:
        - call: psp
          key: [input.order_id]
        - transaction:
          - insert: seen
            on_conflict: ignore
            as: n
            key: [input.user_id]
          - if: n
            then:
            - update: counters
              key: [site]
              set: {last: row.last + 1}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
