# The tier is a copy of a counter in another table, so the duplicate needs many inputs.
# expect shop.reward/idempotency: not_proven
externals:
  gifts: {idempotency: none}
services:
  shop:
    tables:
      users: {key: user_id, columns: {visits: int}, initial: {visits: 0}}
      tiers: {key: user_id, columns: {points: int}, initial: {points: 0}}
    operations:
      visit:
        request: {fields: {visit_id: string, user_id: string}, identity: visit_id}
        steps:
          - transaction:
              - {update: users, key: input.user_id, set: {visits: row.visits + 1}}
              - {read: users, key: input.user_id, as: user}
              - {update: tiers, key: input.user_id, set: {points: user.visits}}
        requires: {idempotency: false}
      reward:
        request: {fields: {user_id: string}, identity: user_id}
        steps:
          - {read: tiers, key: input.user_id, as: tier}
          - {if: tier.points >= 10, then: {call: gifts}}
