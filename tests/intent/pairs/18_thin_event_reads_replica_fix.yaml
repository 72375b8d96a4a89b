# Insurance fails on not_found, and asks again.
# expect insurance.cover/recoverability: not_disproven
topics:
  shipment_created: {fields: {shipmentId: string}, identity: shipmentId}
externals:
  underwriter: {idempotency: by_key}
services:
  shipments:
    tables:
      shipments: {key: shipmentId, columns: {goods: string}, initial: absent}
    operations:
      create:
        request: {fields: {shipmentId: string, goods: string}, identity: shipmentId}
        steps:
          - transaction:
              - {insert: shipments, key: input.shipmentId, values: {goods: input.goods}, on_conflict: ignore, as: inserted}
              - {if: inserted, then: {publish: shipment_created, outbox: domain, values: {shipmentId: input.shipmentId}}}
      get:
        request: {fields: {shipmentId: string}, identity: shipmentId}
        steps:
          - {read: shipments, key: input.shipmentId, lagging: true, as: s}
          - {if: not exists(s), then: {return: not_found}}
          - {return: found, values: {goods: s.goods}}
  insurance:
    operations:
      cover:
        subscribe: shipment_created
        steps:
          - {call: shipments.get, values: {shipmentId: input.shipmentId}, as: details}
          - {if: details.outcome == not_found, then: {fail: not_visible_yet}}
          - {call: underwriter, key: input.shipmentId, values: {goods: details.goods}}
runtime:
  operations:
    shipments.create: {routing: round_robin}
    shipments.get: {routing: round_robin}
    insurance.cover: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
