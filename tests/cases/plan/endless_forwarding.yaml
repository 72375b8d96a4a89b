# Two services forward each change to each other for ever.
# expect crm.sync/recoverability: unknown
topics:
  crm_changes: {fields: {event_id: string}, identity: event_id}
  erp_changes: {fields: {event_id: string}, identity: event_id}
services:
  crm:
    operations:
      sync: {subscribe: erp_changes, steps: {publish: crm_changes, values: {event_id: input.event_id}}}
  erp:
    operations:
      sync: {subscribe: crm_changes, steps: {publish: erp_changes, values: {event_id: input.event_id}}}
runtime:
  operations: {crm.sync: {delivery: at_least_once}, erp.sync: {delivery: at_least_once}}
