# The correct twin of erasure_event_then_insert_bug.yaml.
# expect users.add_address/race_freedom: proven
topics:
  erased: {fields: {user_id: string}, identity: [user_id]}
services:
  users:
    tables:
      users: {key: [user_id], columns: {is_active: bool}, initial: present}
      addresses: {key: [user_id], columns: {street: string}, initial: any}
      inbox: {key: [request_id], bookkeeping: true, initial: absent}
      purges: {key: [user_id], bookkeeping: true, initial: absent}
    operations:
      add_address:
        request: {fields: {request_id: string, user_id: string, street: string}, identity: [request_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {read: users, key: input.user_id, as: user, for_update: true}
          - {if: not user.is_active, then: [{return: gone, rollback: true}]}
          - {insert: addresses, key: input.user_id, values: {street: input.street}, on_conflict: update}
      erase:
        request: {fields: {user_id: string}, identity: [user_id]}
        steps:
        - transaction:
          - {update: users, key: input.user_id, where: row.is_active, set: {is_active: false}, as: moved}
          - {if: moved, then: [{publish: erased, outbox: events, values: {user_id: input.user_id}}]}
      purge:
        subscribe: erased
        steps:
        - transaction:
          - {insert: purges, key: input.user_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {delete: addresses, key: input.user_id}
runtime:
  operations:
    users.add_address: {routing: round_robin}
    users.erase: {routing: round_robin}
    users.purge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
