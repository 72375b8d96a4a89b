# One service forwards only the changes that did not come from itself.
# expect crm.sync/recoverability: proven
topics:
  crm_changes: {fields: {event_id: string, origin: [crm, erp]}, identity: [event_id, origin]}
  erp_changes: {fields: {event_id: string, origin: [crm, erp]}, identity: [event_id, origin]}
services:
  crm:
    operations:
      sync: {subscribe: erp_changes, steps: {publish: crm_changes, values: {event_id: input.event_id, origin: input.origin}}}
  erp:
    operations:
      sync: {subscribe: crm_changes, steps: {if: input.origin == crm, then: {publish: erp_changes, values: {event_id: input.event_id, origin: erp}}}}
runtime:
  operations: {crm.sync: {delivery: at_least_once}, erp.sync: {delivery: at_least_once}}
