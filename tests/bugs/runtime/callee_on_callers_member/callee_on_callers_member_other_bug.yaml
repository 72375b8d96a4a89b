# The one worker of `dispatch` waits for `routing`, which waits for that worker.
# expect invalid
# expected failure: A caller and its callee on one serial member can never finish, and both are proven recoverable
topics:
  loads: {fields: {load_id: string}, identity: load_id}
services:
  dispatch:
    tables:
      routes: {key: load_id, initial: absent}
    operations:
      plan:
        subscribe: loads
        steps: {call: routing.compute, values: {load_id: input.load_id}}
      store_route:
        request: {fields: {load_id: string}, identity: load_id}
        steps: {insert: routes, key: input.load_id, on_conflict: ignore}
  routing:
    operations:
      compute:
        request: {fields: {load_id: string}, identity: load_id}
        steps: {call: dispatch.store_route, values: {load_id: input.load_id}}
runtime:
  operations:
    dispatch.plan: {delivery: at_least_once, pool: worker, routing: single_member}
    dispatch.store_route: {pool: worker, routing: single_member}
  pools:
    worker: {concurrency: 1, handoff: exclusive}
