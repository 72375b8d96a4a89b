# PostgreSQL SERIALIZABLE: one driver reads the partner's row, and a heartbeat at READ COMMITTED replaces that version. The
# partner then signs off unnoticed, both commit, and nobody is on call.
# expect roster.sign_off/race_freedom: not_proven
services:
  roster:
    tables:
      drivers: {key: driver_id, columns: {is_on_call: bool, seen_at: string}, initial: present}
    operations:
      sign_off:
        request: {fields: {driver_id: string, partner_id: string}, identity: driver_id}
        steps:
          - isolation: serializable
            transaction:
              - {read: drivers, key: input.partner_id, as: partner}
              - {if: partner.is_on_call, then: {update: drivers, key: input.driver_id, set: {is_on_call: false}}}
      heartbeat:
        request: {fields: {driver_id: string}, identity: driver_id}
        steps: {update: drivers, key: input.driver_id, set: {seen_at: fresh()}, bookkeeping: true}
