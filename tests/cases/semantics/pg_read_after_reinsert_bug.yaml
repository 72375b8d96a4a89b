# The snapshot still shows the session that was deleted, so the audit row copies that one.
# expect shop.open/invariants: unknown
services:
  shop:
    tables:
      sessions: {key: device_id, columns: {is_new: bool}, initial: {is_new: false}}
      audits: {key: request_id, columns: {is_new: bool}, initial: absent, invariant: row.is_new == true}
    operations:
      open:
        request: {fields: {request_id: string, device_id: string}, identity: request_id}
        steps:
          - isolation: snapshot
            transaction:
              - {insert: sessions, key: input.device_id, values: {is_new: true}}
              - {read: sessions, key: input.device_id, as: session}
              - {insert: audits, key: input.request_id, values: {is_new: session.is_new}, on_conflict: ignore}
      close:
        request: {fields: {device_id: string}, identity: device_id}
        steps: {delete: sessions, key: input.device_id}
runtime:
  operations:
    shop.open: {routing: round_robin}
    shop.close: {routing: round_robin}
