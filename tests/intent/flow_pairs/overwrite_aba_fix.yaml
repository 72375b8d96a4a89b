# An overwrite of one status repeats its work after another status has replaced it.
# expect crm/once_per: proven
topics:
  changes: {fields: {user_id: string, status: [active, closed]}, identity: [user_id, status]}
externals:
  crm: {idempotency: overwrite, once_per: [user_id, status]}
services:
  sync:
    operations:
      push: {subscribe: changes, steps: [{call: crm, key: [input.user_id, input.status], values: {status: input.status}}]}
runtime:
  operations:
    sync.push: {delivery: at_least_once}
