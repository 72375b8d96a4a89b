# The request empties the wallet, and its sweeper pays what is left.
# expect shop.close/recoverability: not_proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      wallets: {key: wallet_id, columns: {balance: int, status: [open, closing, closed]}, initial: {status: open}}
    operations:
      close:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - transaction:
              - {read: wallets, key: input.wallet_id, for_update: true, as: wallet}
              - {if: wallet.status != open, then: {return: ok}}
              - {update: wallets, key: input.wallet_id, set: {balance: 0, status: closing}}
          - {call: bank, key: input.wallet_id, values: {amount: wallet.balance}}
          - {update: wallets, key: input.wallet_id, set: {status: closed}}
      finish:
        poll: {table: wallets, where: row.status == closing and expired()}
        steps:
          - {call: bank, key: input.wallet_id, values: {amount: input.balance}}
          - {update: wallets, key: input.wallet_id, set: {status: closed}}
