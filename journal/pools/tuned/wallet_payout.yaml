externals:
  bank: {idempotency: by_key, once_per: payout_id, outcomes: [ok, declined], failed_outcomes: declined}
topics:
  payouts_done: {fields: {payout_id: string, account_id: string, amount: int}, identity: payout_id}
services:
  wallet:
    tables:
      accounts: {key: account_id, columns: {balance: int, reserved: int}, initial: present, invariant: row.balance >= 0}
      payouts: {key: payout_id, columns: {status: [reserved, paid, failed, refused]}, initial: absent}
    operations:
      pay_out:
        request: {fields: {payout_id: string, account_id: string, amount: {int: {min: 1}}}, identity: payout_id}
        requires: {result_replay: true}
        steps:
          - transaction:
              - {read: accounts, key: input.account_id, for_update: true, as: account}
              - {read: payouts, key: input.payout_id, as: known}
              - if: not exists(known)
                then:
                  - if: account.balance >= input.amount
                    then:
                      - {insert: payouts, key: input.payout_id, values: {status: reserved}}
                      - {update: accounts, key: input.account_id, set: {balance: row.balance - input.amount, reserved: row.reserved + input.amount}}
                    else:
                      - {insert: payouts, key: input.payout_id, values: {status: refused}}
          - {read: payouts, key: input.payout_id, as: payout}
          - {if: payout.status == refused, then: {return: refused}}
          - {call: bank, key: input.payout_id, values: {amount: input.amount}, as: transfer}
          - if: transfer.outcome == declined
            then:
              - transaction:
                  - {update: payouts, key: input.payout_id, where: row.status == reserved, set: {status: failed}, as: is_failed}
                  - if: is_failed
                    then: {update: accounts, key: input.account_id, set: {balance: row.balance + input.amount, reserved: row.reserved - input.amount}}
              - return: declined
          - transaction:
              - {update: payouts, key: input.payout_id, where: row.status == reserved, set: {status: paid}, as: is_paid}
              - if: is_paid
                then:
                  - {update: accounts, key: input.account_id, set: {reserved: row.reserved - input.amount}}
                  - {publish: payouts_done, outbox: events, values: {payout_id: input.payout_id, account_id: input.account_id, amount: input.amount}}
runtime:
  operations:
    wallet.pay_out: {routing: round_robin}
  externals:
    bank: {late_calls: possible}
  services:
    wallet: {connection_loss: possible, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
