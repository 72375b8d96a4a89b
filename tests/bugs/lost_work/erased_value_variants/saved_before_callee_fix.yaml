# The balance is saved under the payout before the callee empties the wallet.
# expect shop.pay/recoverability: proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      wallets: {key: wallet_id, columns: {balance: int}, initial: present}
      payouts: {key: wallet_id, columns: {amount: int}, initial: absent}
    operations:
      reset:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps: {update: wallets, key: input.wallet_id, set: {balance: 0}}
      pay:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - {read: wallets, key: input.wallet_id, as: wallet}
          - {insert: payouts, key: input.wallet_id, values: {amount: wallet.balance}, on_conflict: ignore}
          - {call: shop.reset, values: {wallet_id: input.wallet_id}}
          - {read: payouts, key: input.wallet_id, as: payout}
          - {call: bank, key: input.wallet_id, values: {amount: payout.amount}}
