# All steps use one index, which has an optional column and more columns than the key.
# The labels are model-labelled.
# expected failure: the plain form cuts the key of the index to the length of the table's
# expect parking.issue/idempotency: proven
# expect parking.issue/recoverability: proven
externals:
  gate: {idempotency: by_key, once_per: step}
services:
  parking:
    tables:
      permits:
        key: permit_id
        columns: {plate: string, zone: {optional: string}}
        unique_indexes: {by_plate: [plate, zone]}
        initial: absent
    operations:
      issue:
        request: {fields: {plate: string, zone: string}, identity: [plate, zone]}
        steps:
          - {insert: permits, key: fresh(), values: {plate: input.plate, zone: input.zone}, on_conflict: ignore}
          - {read: permits, index: by_plate, key: [input.plate, input.zone], as: permit}
          - {call: gate, key: permit.permit_id}
