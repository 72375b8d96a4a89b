# Each parcel has a key of its own.
# expect sale/invariants: proven
externals:
  courier: {idempotency: by_key}
flows:
  sale: {key: id, counters: [packed, shipped], final_state: row.packed == row.shipped}
services:
  depot:
    tables:
      parcels: {key: [id, size], columns: {size: [small, large]}, initial: absent}
    operations:
      ship:
        request: {fields: {id: string}, identity: id}
        steps:
          - {insert: parcels, key: [input.id, small], on_conflict: ignore, counts: {sale.packed: input.id}}
          - {insert: parcels, key: [input.id, large], on_conflict: ignore, counts: {sale.packed: input.id}}
          - for_each: {table: parcels, prefix: input.id}
            as: parcel
            steps: {call: courier, key: [input.id, parcel.size], counts: {sale.shipped: input.id}}
runtime:
  operations:
    depot.ship: {routing: round_robin}
