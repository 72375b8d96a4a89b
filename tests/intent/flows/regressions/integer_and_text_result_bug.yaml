# One entity is an integer in one count and text in another.
# expect refunds/once_per: not_proven
topics:
  disputes: {fields: {event_id: string, charge_id: int}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: order_id, unique_results: id}
  refunds: {idempotency: by_key, once_per: charge_id}
  carrier: {idempotency: read_only, outcomes: [ok, no_capacity]}
services:
  billing:
    operations:
      charge:
        request: {fields: {order_id: string, is_in_stock: bool}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: charge}
          - {if: not input.is_in_stock, then: {call: refunds, key: [stock, charge.id], values: {charge_id: charge.id}}}
      refund_dispute:
        subscribe: disputes
        steps: {call: refunds, key: [dispute, input.charge_id]}
runtime: {operations: {billing.refund_dispute: {delivery: at_least_once}}}
