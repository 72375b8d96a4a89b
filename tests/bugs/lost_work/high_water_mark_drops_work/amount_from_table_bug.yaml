# Faulty variant (model-labelled) of v03: delta looked up from a price table behind a version guard
# expect app.h/recoverability: not_proven
topics:
  t:
    fields: {event_id: string, sku: string, version: sequence, account_id: string}
    identity: [event_id]
services:
  app:
    tables:
      stock:
        key: [sku]
        columns: {free: int}
        initial: present
      counters:
        key: [account_id]
        columns: {last: int}
        initial: present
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
          - update: counters
            where: row.last < input.version
            set: {last: input.version}
            as: n
            key: [input.account_id]
          - if: n
            then:
            - update: accounts
              set: {balance: row.balance + s.free}
              key: [input.account_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
