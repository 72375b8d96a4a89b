# The first shipment is given up on purpose. The second is lost without any mark.
# expect dispatch.book/recoverability: not_proven
# expected failure: One abandoned input excuses the loss of every other input, even of a `required` step
topics:
  shipments: {fields: {shipment_id: string, carrier_id: string}, identity: shipment_id}
externals:
  carrier: {idempotency: by_key}
services:
  dispatch:
    tables:
      suspensions: {key: carrier_id, initial: absent, bookkeeping: true}
    operations:
      book:
        subscribe: shipments
        steps:
          - {read: suspensions, key: input.carrier_id, as: suspension}
          - {if: exists(suspension), then: {return: skipped}}
          - call: carrier
            key: input.shipment_id
            required: true
            on_timeout:
              - {insert: suspensions, key: input.carrier_id, on_conflict: ignore}
              - {return: gave_up, abandoned: true}
runtime:
  operations:
    dispatch.book: {delivery: at_least_once, pool: workers, routing: {key: carrier_id}}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
