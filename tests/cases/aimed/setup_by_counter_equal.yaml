# The duplicate needs the tenth visit.
# expect shop.reward/idempotency: not_proven
externals:
  gifts: {idempotency: none}
services:
  shop:
    tables:
      users: {key: user_id, columns: {visits: int}, initial: {visits: 0}}
      inbox: {key: visit_id, bookkeeping: true}
    operations:
      reward:
        request: {fields: {visit_id: string, user_id: string}, identity: visit_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.visit_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: users, key: input.user_id, set: {visits: row.visits + 1}}}
          - {read: users, key: input.user_id, as: user}
          - {if: user.visits == 10, then: {call: gifts}}
