# The provider returns no city, which is stored. Each redelivery then opens a ticket without a key.
# expect geo.enrich/idempotency: not_proven
topics:
  addresses:
    fields: {address_id: string}
    identity: [address_id]
externals:
  geocoder: {idempotency: read_only, transient_outcomes: throttled}
  helpdesk: {idempotency: none}
services:
  geo:
    tables:
      results:
        key: [address_id]
        columns: {city: string}
        initial: absent
        bookkeeping: true
    operations:
      enrich:
        subscribe: addresses
        steps:
        - {call: geocoder, key: input.address_id, as: found}
        - if: found.outcome == throttled
          then: {fail: throttled}
        - insert: results
          key: input.address_id
          values: {city: found.city}
          on_conflict: ignore
        - {read: results, key: input.address_id, as: stored}
        - if: stored.city == null
          then: {call: helpdesk}
runtime:
  operations:
    geo.enrich: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
