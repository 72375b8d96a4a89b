# The retry archives the plan that it has promoted.
# expect shop.promote/recoverability: not_proven
externals:
  archive: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      plans:
        key: plan_id
        columns: {current: string, next: string}
        initial: present
    operations:
      promote:
        request:
          fields: {plan_id: string}
          identity: plan_id
        steps:
        - {read: plans, key: input.plan_id, as: plan}
        - update: plans
          key: input.plan_id
          set: {current: row.next}
        - call: archive
          key: input.plan_id
          values: {plan: plan.current}
runtime:
  operations:
    shop.promote: {routing: round_robin}
