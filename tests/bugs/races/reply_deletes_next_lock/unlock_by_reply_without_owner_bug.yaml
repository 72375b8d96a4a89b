# A late completion clears the lock row of the next deployment, after an operator has cleared the first.
# expect deploy.start/race_freedom: not_proven
topics:
  started: {fields: {deploy_id: string, env: string}, identity: [deploy_id]}
  finished: {fields: {deploy_id: string, env: string}, identity: [deploy_id]}
services:
  deploy:
    tables:
      locks: {key: [env], columns: {owner: string}, initial: absent}
      inbox: {key: [deploy_id], bookkeeping: true, initial: absent}
      aborts: {key: [deploy_id], bookkeeping: true, initial: absent}
      completions: {key: [deploy_id], bookkeeping: true, initial: absent}
    operations:
      start:
        request: {fields: {deploy_id: string, env: string}, identity: [deploy_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.deploy_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {insert: locks, key: input.env, values: {owner: input.deploy_id}, on_conflict: ignore, as: won}
          - {if: not won, then: [{return: busy, rollback: true}]}
          - {publish: started, outbox: events, values: {deploy_id: input.deploy_id, env: input.env}}
      abort:
        request: {fields: {deploy_id: string, env: string}, identity: [deploy_id]}
        steps:
        - transaction:
          - {insert: aborts, key: input.deploy_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {delete: locks, key: input.env, where: row.owner == input.deploy_id}
      on_done:
        subscribe: finished
        steps:
        - transaction:
          - {insert: completions, key: input.deploy_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {delete: locks, key: input.env}
  runner:
    operations:
      run:
        subscribe: started
        steps:
        - {publish: finished, values: {deploy_id: input.deploy_id, env: input.env}}
runtime:
  operations:
    deploy.start: {routing: round_robin}
    deploy.abort: {routing: round_robin}
    deploy.on_done: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    runner.run: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
