# The tier is set when a counter passes a limit.
# expect shop.reward/idempotency: not_proven
externals:
  gifts: {idempotency: none}
services:
  shop:
    tables:
      users: {key: user_id, columns: {visits: int, is_gold: bool}, initial: {visits: 0, is_gold: false}}
    operations:
      visit:
        request: {fields: {visit_id: string, user_id: string}, identity: visit_id}
        steps: {update: users, key: input.user_id, set: {visits: row.visits + 1, is_gold: row.visits >= 10}}
        requires: {idempotency: false}
      reward:
        request: {fields: {user_id: string}, identity: user_id}
        steps:
          - {read: users, key: input.user_id, as: user}
          - {if: user.is_gold, then: {call: gifts}}
