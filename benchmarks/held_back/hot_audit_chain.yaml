# Each entry of an audit log names the one before it. A session lock orders them.
# expect audit.append/idempotency: proven
# expect audit.append/recoverability: proven
# expect audit.append/race_freedom: proven
topics:
  actions: {fields: {action_id: string, tenant_id: string}, identity: action_id}
  entries_added: {fields: {action_id: string, previous_id: string}, identity: action_id}
services:
  audit:
    tables:
      heads: {key: tenant_id, columns: {action_id: string, length: int}, initial: present}
      entries: {key: action_id, columns: {previous_id: string}, initial: absent}
    operations:
      append:
        subscribe: actions
        steps:
          - lock: tenant
            key: input.tenant_id
            lifetime: session
            steps:
              - {read: heads, key: input.tenant_id, as: head}
              - transaction:
                  - {insert: entries, key: input.action_id, values: {previous_id: head.action_id}, on_conflict: ignore, as: is_new}
                  - if: is_new
                    then: {update: heads, key: input.tenant_id, set: {action_id: input.action_id, length: head.length + 1}}
          - {read: entries, key: input.action_id, as: entry}
          - {publish: entries_added, values: {action_id: input.action_id, previous_id: entry.previous_id}}
runtime:
  operations:
    audit.append: {delivery: at_least_once, routing: round_robin}
  services:
    audit: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
