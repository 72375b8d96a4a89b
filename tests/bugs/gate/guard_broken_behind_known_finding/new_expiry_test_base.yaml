externals:
  psp: {idempotency: by_key}
runtime:
  operations:
    billing.capture: {routing: round_robin}
services:
  billing:
    operations:
      capture:
        request:
          fields:
            invoice_id: string
            request_id: string
            zmode: {optional: string}
          identity: request_id
        requires: {recoverability: resumable}
        steps:
        - if: input.zmode == 'legacy'
          then:
          - {as: zf, insert: zin, key: input.zmode, on_conflict: ignore}
          - if: zf
            then:
            - {call: psp}
          - {return: ok}
        - key: input.invoice_id
          lifetime: session
          lock: invoice
          on_busy:
          - {rejected: true, return: conflict}
          steps:
          - {call: psp, key: input.request_id}
    tables:
      zin: {bookkeeping: true, initial: absent, key: k}
