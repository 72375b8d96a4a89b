# The job is published before the hold is deleted. A fast worker finds the hold, and acknowledges.
# expect s.a/recoverability: not_proven
topics:
  t: {fields: {id: string}, identity: id}
  u: {fields: {id: string}, identity: id}
externals:
  p: {idempotency: by_key, on_mismatch: replay}
services:
  f: {operations: {x: {subscribe: t, steps: {publish: u, values: {id: input.id}}}}}
  s:
    tables: {o: {key: id}}
    operations:
      a:
        request: {fields: {id: string}, identity: id}
        steps:
          - {publish: t, values: {id: input.id}}
          - {delete: o, key: input.id}
      w: {subscribe: u, steps: [{read: o, key: input.id, as: m}, {if: not exists(m), then: {call: p, key: [w, input.id]}}]}
runtime:
  operations:
    f.x: {delivery: at_least_once, early_inputs: excluded}
    s.w: {delivery: at_least_once, early_inputs: excluded}
