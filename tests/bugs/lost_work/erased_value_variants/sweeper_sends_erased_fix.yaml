# The amount stays in the row.
# expect shop.close/recoverability: proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      wallets: {key: wallet_id, columns: {balance: int, payout: int, status: [open, closing, closed]}, initial: {status: open}}
    operations:
      close:
        request: {fields: {wallet_id: string}, identity: wallet_id}
        steps:
          - transaction:
              - {read: wallets, key: input.wallet_id, for_update: true, as: wallet}
              - {if: wallet.status != open, then: {return: ok}}
              - {update: wallets, key: input.wallet_id, set: {balance: 0, payout: wallet.balance, status: closing}}
          - {call: bank, key: input.wallet_id, values: {amount: wallet.balance}}
          - {update: wallets, key: input.wallet_id, set: {status: closed}}
      finish:
        poll: {table: wallets, where: row.status == closing and expired()}
        steps:
          - {call: bank, key: input.wallet_id, values: {amount: input.payout}}
          - {update: wallets, key: input.wallet_id, set: {status: closed}}
