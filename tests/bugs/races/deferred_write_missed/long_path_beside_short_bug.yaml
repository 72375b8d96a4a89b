# An early reply changes nothing, and the final one, five messages later, debits.
# expect shop.start/race_freedom: not_proven
topics:
  commands:
    fields: {id: string, account: string}
    identity: id
  replies:
    fields: {id: string, account: string, is_final: bool}
    identity: [id, is_final]
  second:
    fields: {id: string, account: string}
    identity: id
  third:
    fields: {id: string, account: string}
    identity: id
  fourth:
    fields: {id: string, account: string}
    identity: id
services:
  shop:
    tables:
      accounts:
        key: account
        columns:
          balance: int
          held: int
          status: [new, pending, paid, cancelled]
          owner: {optional: string}
        initial: present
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
            - {read: accounts, key: input.account, for_update: true, as: seen}
            - if: seen.balance >= 1
              then:
              - publish: commands
                outbox: events
                values: {id: input.id, account: input.account}
      debit:
        subscribe: replies
        steps:
        - if: input.is_final
          then:
          - transaction:
            - insert: inbox
              key: [debit, input.id]
              on_conflict: ignore
              as: is_new
            - if: is_new
              then:
              - update: accounts
                key: input.account
                set: {balance: row.balance - 1}
  relay:
    operations:
      forward_commands:
        subscribe: commands
        steps:
        - publish: second
          values: {id: input.id, account: input.account}
      forward_second:
        subscribe: second
        steps:
        - publish: third
          values: {id: input.id, account: input.account}
      forward_third:
        subscribe: third
        steps:
        - publish: fourth
          values: {id: input.id, account: input.account}
      forward_fourth:
        subscribe: fourth
        steps:
        - publish: replies
          values: {id: input.id, account: input.account, is_final: true}
      acknowledge:
        subscribe: commands
        steps:
        - publish: replies
          values: {id: input.id, account: input.account, is_final: false}
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.debit: {routing: round_robin, delivery: at_least_once}
    relay.forward_commands: {routing: round_robin, delivery: at_least_once}
    relay.forward_second: {routing: round_robin, delivery: at_least_once}
    relay.forward_third: {routing: round_robin, delivery: at_least_once}
    relay.forward_fourth: {routing: round_robin, delivery: at_least_once}
    relay.acknowledge: {routing: round_robin, delivery: at_least_once}
