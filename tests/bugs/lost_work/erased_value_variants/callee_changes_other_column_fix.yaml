# The callee between the read and the call changes another column.
# expect shop.pay/recoverability: proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      wallets: {key: wallet_id, columns: {balance: int, is_frozen: bool}, initial: present}
    operations:
      freeze:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps: {update: wallets, key: input.wallet_id, set: {is_frozen: true}}
      pay:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - {read: wallets, key: input.wallet_id, as: wallet}
          - {call: shop.freeze, values: {wallet_id: input.wallet_id}}
          - {call: bank, key: input.wallet_id, values: {amount: wallet.balance}}
