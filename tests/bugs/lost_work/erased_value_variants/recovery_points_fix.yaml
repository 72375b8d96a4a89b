# Each phase stores its result, and a retry resumes from the stored phase.
# expect shop.book/recoverability: proven
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      requests: {key: request_id, columns: {phase: [started, charged, done], charge_id: {optional: string}}, initial: absent, bookkeeping: true}
    operations:
      book:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - {insert: requests, key: input.request_id, values: {phase: started}, on_conflict: ignore}
          - {read: requests, key: input.request_id, as: first}
          - if: first.phase == started
            then:
              - {call: psp, key: input.request_id, as: charge}
              - {update: requests, key: input.request_id, where: row.phase == started, set: {phase: charged, charge_id: charge.id}}
          - {read: requests, key: input.request_id, as: second}
          - if: second.phase == charged
            then:
              - {call: carrier, key: input.request_id, values: {charge_id: second.charge_id}}
              - {update: requests, key: input.request_id, set: {phase: done}}
