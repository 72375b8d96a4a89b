# A scan whose shipment has not been imported yet is acknowledged, and no longer retried, so the
# shipment is never marked as delivered.
# expect exit: 3
topics:
  scans:
    fields: {shipment_id: string}
    identity: shipment_id
services:
  tracking:
    tables:
      shipments:
        key: shipment_id
        columns: {is_delivered: bool}
    operations:
      deliver:
        subscribe: scans
        steps:
        - update: shipments
          key: input.shipment_id
          set: {is_delivered: true}
          as: is_known
        - if: not is_known
          then:
          - {return: ok}
        requires: {recoverability: guaranteed}
runtime:
  operations:
    tracking.deliver: {delivery: at_least_once}
