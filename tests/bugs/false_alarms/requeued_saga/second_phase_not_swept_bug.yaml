# The sweeper requeues only the first phase, so a crash in the second leaves its claim.
# The labels are model-labelled.
# expect sagas.ship/invariants: not_proven
externals:
  psp: {idempotency: by_key, once_per: step}
  carrier: {idempotency: by_key, once_per: step}
services:
  sagas:
    tables:
      sagas:
        key: id
        columns: {status: [new, charging, charged, shipping, done]}
        initial: absent
        final_state: row.status == done
    operations:
      start:
        request: {fields: {id: string}, identity: id}
        steps: {insert: sagas, key: input.id, values: {status: new}, on_conflict: ignore}
      charge:
        poll: {table: sagas, where: row.status == new}
        steps:
          - {update: sagas, key: input.id, where: row.status == new, set: {status: charging}, bookkeeping: true}
          - {call: psp, key: input.id}
          - {update: sagas, key: input.id, where: row.status == charging, set: {status: charged}}
      ship:
        poll: {table: sagas, where: row.status == charged}
        steps:
          - {update: sagas, key: input.id, where: row.status == charged, set: {status: shipping}, bookkeeping: true}
          - {call: carrier, key: input.id}
          - {update: sagas, key: input.id, where: row.status == shipping, set: {status: done}}
      sweep:
        poll: {table: sagas, where: row.status == charging and expired()}
        steps:
          - {update: sagas, key: input.id, where: row.status == charging, set: {status: new}, bookkeeping: true}
