# Only the order that has won the row of its customer counts that customer.
# expect app.h/recoverability: proven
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
        columns: {winner: string}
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
            values: {winner: input.order_id}
            on_conflict: ignore
            as: n
            key: [input.user_id]
          - read: seen
            as: s
            key: [input.user_id]
          - if: n and s.winner == input.order_id
            then:
            - update: counters
              key: [site]
              set: {last: row.last + 1}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
