# The bank tests the balance itself.
# expect wallet.withdraw/race_freedom: proven
externals:
  balances: {idempotency: read_only, outcomes: [covered, short]}
  bank: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  wallet:
    operations:
      withdraw:
        request: {fields: {request_id: string, account: string, amount: int}, identity: request_id}
        steps:
          - {call: balances, values: {account: input.account}, as: balance}
          - {if: balance.outcome == short, then: {return: refused}}
          - {call: bank, key: input.request_id, values: {account: input.account, amount: input.amount}}
