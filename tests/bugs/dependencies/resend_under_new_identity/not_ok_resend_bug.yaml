# Each outcome but `ok`, and so a timeout, republishes the payment under a new key.
# expect s.pay/idempotency: not_proven
topics: {t: {fields: {id: string, attempt: int}, identity: [id, attempt]}}
externals: {psp: {idempotency: by_key}}
services:
  s:
    operations:
      pay:
        subscribe: t
        steps:
          - {call: psp, key: [input.id, input.attempt], reconciles: true, on_timeout: [], as: r}
          - {if: r.outcome != ok, then: {publish: t, values: {id: input.id, attempt: input.attempt + 1}}}
runtime: {operations: {s.pay: {delivery: at_least_once}}}
