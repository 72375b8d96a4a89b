# A release and a recall travel on different topics and swap, so the container ends as released.
# expect yard.on_released/race_freedom: not_proven
topics:
  released: {fields: {container_id: string}, identity: container_id}
  recalled: {fields: {container_id: string}, identity: container_id}
services:
  customs_gateway:
    operations:
      notify:
        request: {fields: {container_id: string, decision: [release, recall]}, identity: [container_id, decision]}
        steps:
          - if: input.decision == release
            then: {publish: released, values: {container_id: input.container_id}}
            else: {publish: recalled, values: {container_id: input.container_id}}
  yard:
    tables:
      containers: {key: container_id, columns: {status: [declared, free, held]}, initial: {status: declared}}
      inbox: {key: [kind, container_id], initial: absent, bookkeeping: true}
    operations:
      on_released:
        subscribe: released
        steps:
          - transaction:
              - {insert: inbox, key: [release_notice, input.container_id], on_conflict: ignore, as: is_first}
              - {if: is_first, then: {update: containers, key: input.container_id, set: {status: free}}}
      on_recalled:
        subscribe: recalled
        steps:
          - transaction:
              - {insert: inbox, key: [recall_notice, input.container_id], on_conflict: ignore, as: is_first}
              - {if: is_first, then: {update: containers, key: input.container_id, set: {status: held}}}
runtime:
  operations:
    customs_gateway.notify: {routing: round_robin}
    yard.on_released: {delivery: at_least_once, routing: round_robin, early_inputs: possible}
    yard.on_recalled: {delivery: at_least_once, routing: round_robin, early_inputs: possible}
