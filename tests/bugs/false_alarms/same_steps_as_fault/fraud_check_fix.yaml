# Correct: a fraud score for the user, then a charge that can be declined.
# expected failure: a faulty design has the same steps
# expect app.subscribe_plan/race_freedom: proven
externals:
  fraud: {idempotency: read_only, outcomes: [pass, block]}
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  app:
    operations:
      subscribe_plan:
        request: {fields: {request_id: string, user_id: string, plan: string}, identity: request_id}
        steps:
          - {call: fraud, values: {user_id: input.user_id}, as: f}
          - {if: f.outcome == block, then: {return: blocked}}
          - {call: psp, key: input.request_id, values: {user_id: input.user_id, plan: input.plan}, as: p}
          - {if: p.outcome == declined, then: {return: declined}}
