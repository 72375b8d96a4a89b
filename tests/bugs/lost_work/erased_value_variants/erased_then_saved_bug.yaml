# The retry saves the balance again, after the first attempt has emptied the wallet.
# expect shop.close/recoverability: not_proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      wallets: {key: wallet_id, columns: {balance: int}, initial: present}
      saved: {key: wallet_id, columns: {amount: int}, initial: absent, bookkeeping: true}
    operations:
      close:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - transaction:
              - {read: wallets, key: input.wallet_id, for_update: true, as: wallet}
              - {insert: saved, key: input.wallet_id, values: {amount: wallet.balance}, on_conflict: update}
              - {update: wallets, key: input.wallet_id, set: {balance: 0}}
          - {read: saved, key: input.wallet_id, as: payout}
          - {call: bank, key: input.wallet_id, values: {amount: payout.amount}}
