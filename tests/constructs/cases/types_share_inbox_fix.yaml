# expect bank.handle/idempotency: proven
# expect bank.handle/recoverability: proven
# expect bank.handle/race_freedom: proven
# The identity omits the type, so no two types have one `event_id`.
topics:
  ev: {fields: {event_id: string, account: string, amount: int}, messages: {credit: {}, debit: {}}, identity: event_id}
externals: {mail: {idempotency: by_key, once_per: event_id}}
services:
  bank:
    tables:
      accounts: {key: account, columns: {balance: int}, initial: present}
      inbox: {key: event_id, initial: absent, bookkeeping: true}
    operations:
      handle:
        subscribe: ev
        steps:
          - transaction:
            - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
            - if: is_new
              then:
              - match: input.message
                cases:
                  credit: {update: accounts, key: input.account, set: {balance: row.balance + input.amount}}
                  debit: {update: accounts, key: input.account, set: {balance: row.balance - input.amount}}
          - {call: mail, key: input.event_id, values: {amount: input.amount}}
runtime: {operations: {bank.handle: {delivery: at_least_once, routing: round_robin}}}
