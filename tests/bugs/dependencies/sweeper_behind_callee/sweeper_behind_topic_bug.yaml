# The sweeper publishes the job, and its subscriber pays under a key of its own.
# expect s.a/idempotency: not_proven
topics:
  t: {fields: {id: string}, identity: id}
  u: {fields: {id: string}, identity: id}
externals:
  p: {idempotency: by_key, on_mismatch: replay}
services:
  s:
    tables: {o: {key: id, columns: {st: [new, done]}, initial: absent}}
    operations:
      a:
        request: {fields: {id: string}, identity: id}
        steps: [{insert: o, key: input.id, values: {st: new}, on_conflict: ignore}, {call: p, key: input.id}, {update: o, key: input.id, set: {st: done}, bookkeeping: true}]
      sw: {poll: {table: o, where: row.st == new and expired()}, steps: [{publish: t, values: {id: input.id}, bookkeeping: true}, {update: o, key: input.id, set: {st: done}, bookkeeping: true}]}
  z: {operations: {b: {subscribe: t, steps: {call: p, key: [retry, input.id]}}}}
runtime:
  operations:
    z.b: {delivery: at_least_once, early_inputs: excluded}
