# The lock of the lane orders the appends.
# expect rates.audit/idempotency: proven
externals:
  alerts: {idempotency: by_key}
services:
  rates:
    tables:
      history: {key: lane_id, columns: {is_open: bool}, unique: false, initial: {is_open: false}}
      lanes: {key: lane_id, columns: {is_open: bool}, initial: {is_open: false}}
    operations:
      change:
        request: {fields: {change_id: string, lane_id: string, is_open: bool}, identity: change_id}
        requires: {idempotency: false}
        steps:
          isolation: serializable
          transaction:
            - {update: lanes, key: input.lane_id, set: {is_open: input.is_open}}
            - {insert: history, key: input.lane_id, values: {is_open: input.is_open}}
      audit:
        request: {fields: {lane_id: string}, identity: lane_id}
        steps:
          - isolation: serializable
            transaction:
              - {read: history, key: input.lane_id, as: newest}
              - {read: lanes, key: input.lane_id, as: lane}
          - {if: newest.is_open == lane.is_open, then: {let: {report_id: input.lane_id}}, else: {let: {report_id: fresh()}}}
          - {call: alerts, key: report_id}
