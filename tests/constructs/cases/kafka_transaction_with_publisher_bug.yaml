# expect rating.rate/idempotency: disproven
# The publisher in the model contradicts `duplicate_records`. An inbox by identity would prove this.
topics:
  scans: {fields: {scan_id: string}, identity: scan_id, duplicate_records: excluded}
  charges: {fields: {charge_id: string, scan_id: string}, identity: charge_id}
externals:
  ledger: {idempotency: by_key}
services:
  scanner:
    operations:
      scan:
        request: {fields: {scan_id: string}, identity: scan_id}
        steps: {publish: scans, values: {scan_id: input.scan_id}}
  rating:
    operations:
      rate:
        subscribe: {topic: scans, transactional: true}
        steps:
          - {publish: charges, values: {charge_id: fresh(), scan_id: input.scan_id}}
  billing:
    operations:
      post: {subscribe: charges, steps: {call: ledger, key: input.charge_id}}
runtime:
  operations:
    rating.rate: {delivery: at_least_once}
    billing.post: {delivery: at_least_once}
