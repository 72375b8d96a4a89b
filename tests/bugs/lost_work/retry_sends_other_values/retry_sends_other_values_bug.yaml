# The wallet is emptied, and a crash precedes the payout. The retry reads 0 and pays out 0.
# expect wallet.close/recoverability: not_proven
# expected failure: A retry that does the remaining step with destroyed data counts as recovered
topics:
  closures: {fields: {wallet_id: string}, identity: wallet_id}
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  wallet:
    tables:
      wallets: {key: wallet_id, columns: {balance: {int: {min: 0}}}, initial: present}
    operations:
      close:
        subscribe: closures
        steps:
          - transaction:
              - {read: wallets, key: input.wallet_id, for_update: true, as: wallet}
              - {update: wallets, key: input.wallet_id, set: {balance: 0}}
          - {call: bank, key: input.wallet_id, values: {amount: wallet.balance}, required: true}
runtime:
  operations:
    wallet.close: {delivery: at_least_once, routing: round_robin}
