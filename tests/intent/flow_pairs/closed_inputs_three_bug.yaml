# One batch root of two parcels and an invoice fee; a limit of two fees for an order is exceeded.
# expect shipping/invariants: disproven
topics:
  fees: {fields: {order_id: string, item: string}, identity: [order_id, item]}
externals:
  psp: {idempotency: by_key}
flows:
  shipping: {key: order_id, counters: [fees], invariant: row.fees <= 2, covers: psp}
services:
  orders:
    operations:
      pack:
        request: {fields: {order_id: string, parcels: {list_of: unique}}, identity: order_id}
        steps:
          - {for_each: input.parcels, as: parcel, steps: [{publish: fees, values: {order_id: input.order_id, item: parcel}}]}
          - {publish: fees, values: {order_id: input.order_id, item: handling}}
  billing:
    operations:
      pay: {subscribe: fees, steps: [{call: psp, key: [input.order_id, input.item], counts: {shipping.fees: input.order_id}}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
