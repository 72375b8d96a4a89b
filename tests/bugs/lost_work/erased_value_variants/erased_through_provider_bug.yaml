# The erased balance is converted by a `read_only` external, whose answer is paid.
# expect shop.close/recoverability: not_proven
externals:
  rates: {idempotency: read_only}
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      wallets: {key: wallet_id, columns: {balance: int}, initial: present}
    operations:
      close:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - {read: wallets, key: input.wallet_id, as: wallet}
          - {call: rates, values: {amount: wallet.balance}, as: converted}
          - {update: wallets, key: input.wallet_id, set: {balance: 0}}
          - {call: bank, key: input.wallet_id, values: {amount: converted.amount}}
