# expect psp/once_per: unknown
# expect rating.rate/idempotency: unknown
# The consumer gets the charge of an aborted transaction, and that of the retry.
topics:
  scans: {fields: {scan_id: string}, identity: scan_id, duplicate_records: excluded}
  charges: {fields: {charge_id: string, scan_id: string}, identity: charge_id}
externals:
  psp: {idempotency: by_key, once_per: scan_id}
services:
  rating:
    operations:
      rate:
        subscribe: {topic: scans, transactional: true}
        steps: {publish: charges, values: {charge_id: fresh(), scan_id: input.scan_id}}
  billing:
    operations:
      charge:
        subscribe: charges
        steps: {call: psp, key: input.charge_id}
runtime:
  topics:
    scans: {preset: kafka}
    charges: {preset: kafka}
  operations:
    rating.rate: {preset: {broker: kafka, acknowledge: after_handler, on_failure: retry}}
    billing.charge: {preset: {broker: kafka, acknowledge: after_handler, on_failure: retry}}
