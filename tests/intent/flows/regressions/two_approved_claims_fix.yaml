# The control for: two claims for one shipment are each approved and paid.
# expect bank/once_per: disproven
topics:
  approvals: {fields: {claim_id: string}, identity: claim_id}
  payouts: {fields: {claim_id: string}, identity: claim_id}
externals:
  bank: {idempotency: by_key, once_per: shipment_id}
services:
  claims:
    tables:
      claims:
        key: claim_id
        columns: {shipment_id: string, status: [filed, approved]}
        initial: present
    operations:
      approve:
        subscribe: approvals
        steps:
          - {update: claims, key: input.claim_id, where: row.status == filed, set: {status: approved}}
      pay:
        subscribe: payouts
        steps:
          - {read: claims, key: input.claim_id, as: claim}
          - {if: claim.status != approved, then: {fail: not_approved_yet}}
          - {call: bank, key: input.claim_id, values: {shipment_id: claim.shipment_id}}
runtime:
  operations:
    claims.approve: {delivery: at_least_once}
    claims.pay: {delivery: at_least_once}
