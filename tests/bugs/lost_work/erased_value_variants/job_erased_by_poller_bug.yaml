# A poller zeroes the amount, and its retry pays 0.
# expect shop.pay/recoverability: not_proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      payouts:
        key: payout_id
        columns:
          amount: int
          status: [due, paid]
        initial: absent
    operations:
      place:
        request:
          fields: {payout_id: string, amount: int}
          identity: payout_id
        steps:
        - insert: payouts
          key: input.payout_id
          values: {amount: input.amount, status: due}
          on_conflict: ignore
      pay:
        poll: {table: payouts, where: row.status == due}
        steps:
        - update: payouts
          key: input.payout_id
          set: {amount: 0}
        - call: bank
          key: input.payout_id
          values: {amount: input.amount}
        - update: payouts
          key: input.payout_id
          set: {status: paid}
runtime:
  operations:
    shop.place: {routing: round_robin}
    shop.pay: {routing: round_robin}
