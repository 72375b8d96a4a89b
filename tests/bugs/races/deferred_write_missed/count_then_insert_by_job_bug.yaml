# A limit on the number of entries is tested, and a job inserts the entry.
# expect shop.start/race_freedom: not_proven
topics:
  commands:
    fields: {id: string, account: string}
    identity: id
services:
  shop:
    tables:
      entries:
        key: [account, id]
        initial: absent
      inbox:
        key: [handler, id]
        bookkeeping: true
        initial: absent
    operations:
      start:
        request:
          fields: {id: string, account: string}
          identity: id
        steps:
        - transaction:
          - insert: inbox
            key: [start, input.id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - {read: entries, prefix: input.account, as: seen}
            - if: seen.count < 3
              then:
              - publish: commands
                outbox: events
                values: {id: input.id, account: input.account}
      add:
        subscribe: commands
        steps:
        - insert: entries
          key: [input.account, input.id]
          on_conflict: ignore
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.add: {routing: round_robin, delivery: at_least_once}
