# An address is added for a user who was read as active, after the purge that a job has requested.
# expect users.add_address/race_freedom: not_proven
services:
  users:
    tables:
      users: {key: user_id, columns: {is_active: bool}, initial: present}
      addresses: {key: user_id, columns: {street: string}}
      inbox: {key: request_id, bookkeeping: true, initial: absent}
      purges: {key: user_id, bookkeeping: true, initial: absent}
      jobs: {key: job_id, columns: {user_id: string}, initial: absent}
    operations:
      add_address:
        request: {fields: {request_id: string, user_id: string, street: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {read: users, key: input.user_id, as: user}
              - {if: not user.is_active, then: {return: gone, rollback: true}}
              - {insert: addresses, key: input.user_id, values: {street: input.street}, on_conflict: update}
      erase:
        request: {fields: {user_id: string}, identity: user_id}
        steps:
          - transaction:
              - {update: users, key: input.user_id, where: row.is_active, set: {is_active: false}, as: is_erased}
              - {if: is_erased, then: {insert: jobs, key: fresh(), values: {user_id: input.user_id}}}
      run_job:
        poll: {table: jobs}
        steps:
          - {call: users.purge, values: {user_id: input.user_id}}
          - {delete: jobs, key: input.job_id}
      purge:
        request: {fields: {user_id: string}, identity: user_id}
        steps:
          - transaction:
              - {insert: purges, key: input.user_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {delete: addresses, key: input.user_id}}
runtime:
  operations:
    users.add_address: {routing: round_robin}
    users.erase: {routing: round_robin}
    users.purge: {early_inputs: excluded, routing: round_robin}
    users.run_job: {routing: round_robin}
