# A basket has a count of one product at a fixed price, since a list cannot be stored.
topics:
  basket_events:
    fields: {event_id: {namespace: messages}, basket_id: string, customer_id: string, payment_id: string, total: int}
    identity: event_id
services:
  baskets:
    tables:
      baskets: {key: basket_id, columns: {customer_id: string, count: int, status: [open, checked_out], version: int}, initial: present}
    operations:
      check_out:
        request: {fields: {basket_id: string, payment_id: string}, identity: basket_id}
        steps:
          - transaction:
              - {read: baskets, key: input.basket_id, as: basket}
              - {if: basket.status != open, then: {return: already_checked_out}}
              - use: save_version
                arguments: {aggregates: baskets, aggregate_id: input.basket_id, read_version: basket.version, new_status: checked_out}
              - publish: basket_events
                outbox: outbox
                values: {event_id: fresh(), basket_id: input.basket_id, customer_id: basket.customer_id, payment_id: input.payment_id, total: 3 * basket.count}
runtime:
  operations:
    baskets.check_out: {routing: round_robin}
