# A referral bonus counts for the referrer of a row; two referred users, each signed up first, exceed one bonus.
# expect bonus/invariants: disproven
externals:
  vouchers: {idempotency: by_key}
flows:
  bonus: {key: referrer, counters: [granted], invariant: row.granted <= 1, covers: vouchers}
services:
  referrals:
    tables: {users: {key: user_id, columns: {referrer: string}, initial: absent}}
    operations:
      sign_up: {request: {fields: {user_id: string, referrer: string}, identity: user_id}, steps: [{insert: users, key: input.user_id, values: {referrer: input.referrer}, on_conflict: ignore}]}
      purchase:
        request: {fields: {order_id: string, user_id: string}, identity: order_id}
        steps:
          - {read: users, key: input.user_id, as: user}
          - {if: exists(user), then: [{call: vouchers, key: input.user_id, counts: {bonus.granted: user.referrer}}]}

