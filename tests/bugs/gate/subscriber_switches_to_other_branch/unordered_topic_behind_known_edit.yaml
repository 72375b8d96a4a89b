# expect exit: 3
topics:
  a: {fields: {id: string, acct: string, v: sequence}, identity: id}
  b: {fields: {id: string, acct: string, v: sequence}, identity: id}
externals:
  crm: {idempotency: by_key, once_per: step}
services:
  src:
    operations:
      place:
        request: {fields: {id: string, acct: string, v: sequence}, identity: id}
        steps:
          - {publish: a, values: {id: input.id, acct: input.acct, v: input.v}}
          - {publish: b, values: {id: input.id, acct: input.acct, v: input.v}}
  dst:
    operations:
      sync:
        subscribe: b
        requires: {ordering: {key: acct, order: published}}
        steps: {call: crm, key: input.id, values: {a: input.acct}}
runtime:
  topics: {a: {ordering: {key: acct}}, b: {ordering: none}}
  operations:
    dst.sync: {delivery: at_least_once, routing: {key: acct}, pool: w, after_failure: requeue}
  pools: {w: {concurrency: 1, handoff: exclusive}}
