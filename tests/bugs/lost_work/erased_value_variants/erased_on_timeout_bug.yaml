# Only the handler of a timeout erases the amount.
# expect shop.pay/recoverability: not_proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      payouts: {key: payout_id, columns: {amount: int}, initial: present, bookkeeping: true}
    operations:
      pay:
        request: {fields: {payout_id: string}, identity: payout_id}
        steps:
          - {read: payouts, key: input.payout_id, as: payout}
          - call: bank
            key: input.payout_id
            values: {amount: payout.amount}
            on_timeout:
              - {update: payouts, key: input.payout_id, set: {amount: 0}}
              - {fail: retry}
