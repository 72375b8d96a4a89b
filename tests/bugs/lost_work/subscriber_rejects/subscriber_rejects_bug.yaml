# Two top-ups race. The loser is acknowledged, and nobody hears its rejection: its credit is lost.
# expect wallet.credit/recoverability: not_proven
# expected failure: `rejected: true` in a subscriber excuses the loss of its message, and the proof does not say that it trusts this
topics:
  topups: {fields: {event_id: string, account_id: string, amount: int}, identity: event_id}
services:
  wallet:
    tables:
      inbox: {key: event_id, initial: absent, bookkeeping: true}
      accounts: {key: account_id, columns: {balance: int, version: int}, initial: present}
    operations:
      credit:
        subscribe: topups
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {read: accounts, key: input.account_id, as: account}
              - update: accounts
                key: input.account_id
                where: row.version == account.version
                set: {balance: account.balance + input.amount, version: account.version + 1}
                as: won
                required: true
              - {if: not won, then: {return: conflict, rollback: true, rejected: true}}
runtime:
  operations:
    wallet.credit: {delivery: at_least_once, routing: round_robin}
