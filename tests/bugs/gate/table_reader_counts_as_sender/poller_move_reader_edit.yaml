# expect exit: 3
# without rollout: 0
topics:
  orders: {fields: {id: string}, identity: id}
  accepted: {fields: {id: string}, identity: id}
externals:
  carrier: {idempotency: by_key, once_per: step}
  risk: {idempotency: by_key}
services:
  dispatch:
    tables:
      jobs: {key: id, columns: {status: [new, done]}, initial: absent}
    operations:
      get_status: {request: {fields: {id: string}, identity: id}, steps: [{read: jobs, key: input.id, as: job}, {return: ok, values: {status: job.status}}]}
      enqueue: {subscribe: orders, steps: {insert: jobs, key: input.id, values: {status: new}, on_conflict: ignore}}
      work: {poll: {table: jobs, where: row.status == new}, steps: [{call: risk, key: input.id}, {call: carrier, key: input.id}, {update: jobs, key: input.id, set: {status: done}}]}
runtime:
  operations:
    dispatch.enqueue: {delivery: at_least_once}
