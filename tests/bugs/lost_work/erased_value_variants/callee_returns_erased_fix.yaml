# The callee stores the amount, and returns it again.
# expect shop.pay/recoverability: proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  wallet:
    tables:
      wallets: {key: wallet_id, columns: {balance: int}, initial: present}
      payouts: {key: wallet_id, columns: {amount: int}, initial: absent}
    operations:
      drain:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - transaction:
              - {read: wallets, key: input.wallet_id, for_update: true, as: wallet}
              - {read: payouts, key: input.wallet_id, as: payout}
              - {if: exists(payout), then: {return: ok, values: {amount: payout.amount}}}
              - {insert: payouts, key: input.wallet_id, values: {amount: wallet.balance}}
              - {update: wallets, key: input.wallet_id, set: {balance: 0}}
          - {return: ok, values: {amount: wallet.balance}}
  shop:
    operations:
      pay:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - {call: wallet.drain, values: {wallet_id: input.wallet_id}, as: drained}
          - {call: bank, key: input.wallet_id, values: {amount: drained.amount}}
