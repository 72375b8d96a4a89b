# Pause and resume call the provider under the key (subscription, action), so the second pause is replayed.
# expect plans.resume/recoverability: not_proven
externals:
  provider: {idempotency: by_key}
topics:
  commands: {fields: {command_id: string, subscription_id: string, action: [pause, resume]}, identity: [command_id]}
services:
  plans:
    tables:
      subscriptions: {key: [subscription_id], columns: {status: [active, paused]}, initial: present}
      inbox: {key: [command_id], bookkeeping: true, initial: absent}
      resumptions: {key: [command_id], bookkeeping: true, initial: absent}
    operations:
      pause:
        request: {fields: {command_id: string, subscription_id: string}, identity: [command_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.command_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: subscriptions, key: input.subscription_id, where: row.status == active, set: {status: paused}, as: moved}
          - if: moved
            then:
            - {publish: commands, outbox: events, values: {command_id: fresh(), subscription_id: input.subscription_id, action: pause}}
      resume:
        request: {fields: {command_id: string, subscription_id: string}, identity: [command_id]}
        steps:
        - transaction:
          - {insert: resumptions, key: input.command_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: subscriptions, key: input.subscription_id, where: row.status == paused, set: {status: active}, as: moved}
          - if: moved
            then:
            - {publish: commands, outbox: events, values: {command_id: fresh(), subscription_id: input.subscription_id, action: resume}}
      work:
        subscribe: commands
        steps:
        - {call: provider, key: [input.subscription_id, input.action], values: {action: input.action}}
runtime:
  operations:
    plans.pause: {routing: round_robin}
    plans.resume: {routing: round_robin}
    plans.work: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
