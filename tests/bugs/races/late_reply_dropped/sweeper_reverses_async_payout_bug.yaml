# The sweeper credits back a withdrawal whose command is still queued. The bank pays it too.
# expect wallet.withdraw/race_freedom: not_proven
topics:
  commands:
    fields: {withdrawal_id: string}
    identity: [withdrawal_id]
  sent:
    fields: {withdrawal_id: string}
    identity: [withdrawal_id]
externals:
  bank: {idempotency: by_key}
services:
  wallet:
    tables:
      wallets:
        key: [wallet_id]
        columns: {balance: int}
        initial: present
      withdrawals:
        key: [withdrawal_id]
        columns:
          wallet_id: string
          status: [pending, sent, reversed]
        initial: absent
    operations:
      withdraw:
        request:
          fields: {withdrawal_id: string, wallet_id: string}
          identity: [withdrawal_id]
        steps:
        - transaction:
          - insert: withdrawals
            key: input.withdrawal_id
            values: {wallet_id: input.wallet_id, status: pending}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: wallets
              key: input.wallet_id
              set: {balance: row.balance - 1}
            - publish: commands
              outbox: events
              values: {withdrawal_id: input.withdrawal_id}
      confirm:
        subscribe: sent
        steps:
        - update: withdrawals
          key: input.withdrawal_id
          where: row.status == pending
          set: {status: sent}
      reverse:
        poll: {table: withdrawals, where: row.status == pending and expired()}
        steps:
        - transaction:
          - update: withdrawals
            key: input.withdrawal_id
            where: row.status == pending
            set: {status: reversed}
            as: is_reversed
          - if: is_reversed
            then:
              update: wallets
              key: input.wallet_id
              set: {balance: row.balance + 1}
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - {call: bank, key: input.withdrawal_id}
        - publish: sent
          values: {withdrawal_id: input.withdrawal_id}
runtime:
  operations:
    wallet.withdraw: {routing: round_robin}
    wallet.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    wallet.reverse: {routing: round_robin}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
