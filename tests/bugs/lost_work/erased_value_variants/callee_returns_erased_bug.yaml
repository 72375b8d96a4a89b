# A callee empties the wallet and returns its balance, which is 0 for a repeat.
# expect shop.pay/recoverability: not_proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  wallet:
    tables:
      wallets: {key: wallet_id, columns: {balance: int}, initial: present}
    operations:
      drain:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - transaction:
              - {read: wallets, key: input.wallet_id, for_update: true, as: wallet}
              - {update: wallets, key: input.wallet_id, set: {balance: 0}}
          - {return: ok, values: {amount: wallet.balance}}
  shop:
    operations:
      pay:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - {call: wallet.drain, values: {wallet_id: input.wallet_id}, as: drained}
          - {call: bank, key: input.wallet_id, values: {amount: drained.amount}}
