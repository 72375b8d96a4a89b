# A callee empties the wallet, and the retry pays 0.
# expect shop.pay/recoverability: not_proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      wallets:
        key: wallet_id
        columns: {balance: int}
        initial: present
      inbox: {key: payout_id, initial: absent, bookkeeping: true}
    operations:
      reset:
        request:
          fields: {payout_id: string, wallet_id: string}
          identity: payout_id
        steps:
        - transaction:
          - {insert: inbox, key: input.payout_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: wallets
              key: input.wallet_id
              set: {balance: 0}
      pay:
        request:
          fields: {payout_id: string, wallet_id: string}
          identity: payout_id
        steps:
        - {read: wallets, key: input.wallet_id, as: wallet}
        - call: shop.reset
          values: {payout_id: input.payout_id, wallet_id: input.wallet_id}
        - call: bank
          key: input.payout_id
          values: {amount: wallet.balance}
runtime:
  operations:
    shop.reset: {routing: round_robin}
    shop.pay: {routing: round_robin}
