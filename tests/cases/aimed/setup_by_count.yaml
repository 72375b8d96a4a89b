# The duplicate needs nine earlier visits, which a prefix read counts.
# expect shop.reward/idempotency: not_proven
externals:
  gifts: {idempotency: none}
services:
  shop:
    tables:
      visits: {key: [user_id, visit_id], initial: absent}
    operations:
      reward:
        request: {fields: {visit_id: string, user_id: string}, identity: visit_id}
        steps:
          - {insert: visits, key: [input.user_id, input.visit_id], on_conflict: ignore}
          - {read: visits, prefix: input.user_id, as: all}
          - {if: all.count == 10, then: {call: gifts}}
