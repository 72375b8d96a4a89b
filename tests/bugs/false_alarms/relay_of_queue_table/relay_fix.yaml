# The relay publishes and then deletes, and the two rows are only ever inserted together.
# expect intake.relay/recoverability: proven
topics:
  pickups: {fields: {consignment: string}, identity: consignment}
services:
  intake:
    tables:
      consignments: {key: consignment, initial: absent}
      unsent: {key: consignment, initial: absent, bookkeeping: true}
    operations:
      submit:
        request: {fields: {consignment: string}, identity: consignment}
        steps:
          - transaction:
              - {insert: consignments, key: input.consignment, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: unsent, key: input.consignment}}
      relay:
        poll: {table: unsent}
        steps:
          - {publish: pickups, values: {consignment: input.consignment}}
          - {delete: unsent, key: input.consignment}
