# expect psp/once_per: proven
# expect rating.rate/idempotency: proven
# The consumer reads only committed records.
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
    billing.charge: {isolation_level: read_committed, preset: {broker: kafka, acknowledge: after_handler, on_failure: retry}}
