# A retry returns at the first parcel that has its label.
# expect labels.buy/recoverability: disproven
services:
  labels:
    tables:
      labels: {key: [order_id, parcel], initial: absent}
    operations:
      buy:
        request: {fields: {order_id: string, parcels: {list_of: unique}}, identity: order_id}
        steps:
          - for_each: input.parcels
            as: parcel
            steps:
              - {insert: labels, key: [input.order_id, parcel], on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
