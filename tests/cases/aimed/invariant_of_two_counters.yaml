# An off-by-one test breaks the invariant, but only after 100 inputs.
# expect shop.use/invariants: not_proven
services:
  shop:
    tables:
      plans: {key: plan_id, columns: {used: int, allowed: int}, initial: absent, invariant: row.used <= row.allowed}
    operations:
      create:
        request: {fields: {plan_id: string}, identity: plan_id}
        steps: {insert: plans, key: input.plan_id, values: {used: 0, allowed: 100}, on_conflict: ignore}
      use:
        request: {fields: {request_id: string, plan_id: string}, identity: request_id}
        steps:
          - {read: plans, key: input.plan_id, as: plan}
          - {if: plan.used <= plan.allowed, then: {update: plans, key: input.plan_id, set: {used: row.used + 1}}}
