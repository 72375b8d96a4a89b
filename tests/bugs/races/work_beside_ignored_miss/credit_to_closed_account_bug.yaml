# The destination closes between the debit and the credit event, and the money vanishes.
# expect bank.move/race_freedom: not_proven
topics:
  debited:
    fields: {transfer_id: string, destination: string}
    identity: [transfer_id]
services:
  bank:
    tables:
      accounts:
        key: [account_id]
        columns: {balance: int, is_open: bool}
        initial: present
      credits:
        key: [transfer_id]
        initial: absent
        bookkeeping: true
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      move:
        request:
          fields: {transfer_id: string, source: string, destination: string}
          identity: [transfer_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.transfer_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - {read: accounts, key: input.destination, for_update: true, as: target}
          - if: target.is_open
            then:
            - update: accounts
              key: input.source
              set: {balance: row.balance - 1}
            - publish: debited
              outbox: events
              values: {transfer_id: input.transfer_id, destination: input.destination}
      credit:
        subscribe: debited
        steps:
        - transaction:
          - {insert: credits, key: input.transfer_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: accounts
              key: input.destination
              where: row.is_open
              set: {balance: row.balance + 1}
      close:
        request:
          fields: {account_id: string}
          identity: [account_id]
        steps:
        - update: accounts
          key: input.account_id
          set: {is_open: false}
runtime:
  operations:
    bank.move: {routing: round_robin}
    bank.credit: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    bank.close: {routing: round_robin}
