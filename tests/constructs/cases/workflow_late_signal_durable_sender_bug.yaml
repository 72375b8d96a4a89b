# expect s.hook/recoverability: not_proven
# The sender of the signal tests its result, but does nothing for a payment that comes late.
topics: {p: {fields: {id: string}, identity: id}}
externals:
  ship: {idempotency: by_key, once_per: id}
  refunds: {idempotency: by_key, once_per: id}
services:
  s:
    operations:
      w:
        request: {fields: {id: string}, identity: id}
        durable: true
        steps:
          - {wait: paid, timeout: 1h, as: ok}
          - {if: ok, then: {call: ship, key: input.id}}
      hook: {subscribe: p, durable: true, steps: [{signal: w, name: paid, key: input.id, as: t}, {if: t, then: {call: refunds, key: input.id}}]}
runtime: {operations: {s.hook: {delivery: at_least_once, restarts: excluded}, s.w: {restarts: excluded}}}
