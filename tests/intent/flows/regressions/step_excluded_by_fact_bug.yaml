# Two approved claims pay one shipment twice. A fact excludes another call, which must not hide that.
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
        columns: {shipment_id: string, status: [filed, approved, paid]}
        initial: {status: filed}
    operations:
      approve:
        subscribe: approvals
        steps:
          - {update: claims, key: input.claim_id, where: row.status == filed, set: {status: approved}}
      pay:
        subscribe: payouts
        steps:
          - {read: claims, key: input.claim_id, as: claim}
          - {if: claim.status == filed, then: {fail: not_approved_yet}}
          - if: claim.status == paid
            then: {call: bank, key: input.claim_id, values: {shipment_id: claim.shipment_id}}
            else:
              - {update: claims, key: input.claim_id, set: {status: paid}}
              - {call: bank, key: input.claim_id, values: {shipment_id: claim.shipment_id}}
runtime:
  operations:
    claims.approve: {delivery: at_least_once}
    claims.pay: {delivery: at_most_once}
