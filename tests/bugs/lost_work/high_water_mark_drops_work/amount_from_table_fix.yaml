# Correct variant (model-labelled) of v03: delta looked up from a price table behind a version guard
# expect app.h/recoverability: proven
topics:
  t:
    fields: {event_id: string, sku: string, account_id: string}
    identity: [event_id]
services:
  app:
    tables:
      stock:
        key: [sku]
        columns: {free: int}
        initial: present
      inbox:
        key: [event_id]
        bookkeeping: true
        initial: absent
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
    operations:
      h:
        subscribe: t
        steps:
        - transaction:
          - read: stock
            as: s
            key: [input.sku]
          - insert: inbox
            on_conflict: ignore
            as: n
            key: [input.event_id]
          - if: n
            then:
            - update: accounts
              set: {balance: row.balance + s.free}
              key: [input.account_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
