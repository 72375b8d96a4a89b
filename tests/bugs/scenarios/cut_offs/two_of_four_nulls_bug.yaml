# A ticket without a key is opened if exactly two of four members are null.
# expect geo.enrich/idempotency: not_proven
externals:
  geocoder: {idempotency: read_only}
  helpdesk: {idempotency: none}
services:
  geo:
    operations:
      enrich:
        request: {fields: {address_id: string}, identity: address_id}
        steps:
          - {call: geocoder, key: input.address_id, as: found}
          - if: found.street == null and found.city == null and found.region != null and found.country != null
            then: {call: helpdesk}
