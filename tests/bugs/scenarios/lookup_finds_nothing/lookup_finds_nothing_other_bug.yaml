# One service, but the field has another name than where the charge is made. A crash between the
# update and the publish loses the shipment of a paid order.
# expect shop.reconcile/recoverability: not_proven
# expected failure: A `lookup` never finds a call that is made outside its slice, so all steps behind it are proven unchecked
topics:
  payment_notices: {fields: {reference: string}, identity: reference}
  shipments: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: input.order_id}
      reconcile:
        subscribe: payment_notices
        steps:
          - {lookup: psp, key: input.reference, as: charge}
          - {if: not exists(charge), then: {return: unknown_payment}}
          - {update: orders, key: input.reference, where: row.status == new, set: {status: paid}, as: updated}
          - if: updated
            then: {publish: shipments, values: {order_id: input.reference}}
runtime:
  operations:
    shop.reconcile: {delivery: at_least_once}
