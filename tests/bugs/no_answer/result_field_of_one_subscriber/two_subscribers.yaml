# Two subscribers of one topic call one provider, and inspect its result.
# expect dispatch.book/idempotency: proven
topics:
  shipments: {fields: {shipment_id: string}, identity: shipment_id}
externals:
  carrier: {idempotency: by_key}
services:
  dispatch:
    operations:
      book:
        subscribe: shipments
        steps: &steps
          - {call: carrier, key: input.shipment_id}
          - {return: ok}
          - {call: carrier, key: fresh(), as: reply}
          - {if: reply.id == input.shipment_id, then: {return: conflict}}
      book_again: {subscribe: shipments, steps: *steps}
