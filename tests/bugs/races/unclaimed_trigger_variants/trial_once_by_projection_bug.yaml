# One trial for each user is tested on a row that another service inserts from the event.
# expect plans.start_trial/race_freedom: not_proven
topics:
  trials: {fields: {trial_id: string, user_id: string}, identity: [trial_id]}
services:
  history:
    tables:
      used: {key: [user_id], initial: absent}
    operations:
      record:
        subscribe: trials
        steps:
        - {insert: used, key: input.user_id, on_conflict: ignore}
      has_used:
        request: {fields: {user_id: string}, identity: [user_id]}
        steps:
        - {read: used, key: input.user_id, as: mark}
        - {if: exists(mark), then: [{return: used}]}
  plans:
    tables:
      trials: {key: [trial_id], columns: {user_id: string}, initial: absent}
    operations:
      start_trial:
        request: {fields: {trial_id: string, user_id: string}, identity: [trial_id]}
        steps:
        - {call: history.has_used, as: answer, values: {user_id: input.user_id}}
        - {if: answer.outcome == used, then: [{return: refused}]}
        - transaction:
          - {insert: trials, key: input.trial_id, values: {user_id: input.user_id}, on_conflict: ignore, as: is_new}
          - {if: is_new, then: [{publish: trials, outbox: events, values: {trial_id: input.trial_id, user_id: input.user_id}}]}
runtime:
  operations:
    history.record: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    history.has_used: {routing: round_robin}
    plans.start_trial: {routing: round_robin}
