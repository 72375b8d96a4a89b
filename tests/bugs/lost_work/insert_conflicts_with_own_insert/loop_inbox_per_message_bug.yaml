# The inbox row of a batch is tested for each element.
# expect shop.label/recoverability: not_proven
topics:
  batches:
    fields:
      batch_id: string
      parcels: {list_of: unique}
    identity: batch_id
services:
  shop:
    tables:
      inbox: {key: batch_id, initial: absent, bookkeeping: true}
      labels: {key: parcel_id, initial: absent}
    operations:
      label:
        subscribe: batches
        steps:
        - for_each: input.parcels
          steps:
          - transaction:
            - {insert: inbox, key: input.batch_id, on_conflict: ignore, as: is_new}
            - if: is_new
              then:
              - {insert: labels, key: parcel, on_conflict: ignore}
          as: parcel
runtime:
  operations:
    shop.label: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
