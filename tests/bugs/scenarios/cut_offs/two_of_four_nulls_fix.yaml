# The ticket has a key.
# expect geo.enrich/idempotency: proven
externals:
  geocoder: {idempotency: read_only}
  helpdesk: {idempotency: by_key}
services:
  geo:
    operations:
      enrich:
        request: {fields: {address_id: string}, identity: address_id}
        steps:
          - {call: geocoder, key: input.address_id, as: found}
          - if: found.street == null and found.city == null and found.region != null and found.country != null
            then: {call: helpdesk, key: input.address_id}
