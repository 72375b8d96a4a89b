# A backfill overwrites the value of a newer event. Each identity and key has a tenant.
# expect crm.backfill/race_freedom: not_proven
topics:
  renamed:
    fields: {event_id: string, customer_id: string, name: string, version: sequence, org_code: string}
    identity: [org_code, event_id]
externals:
  legacy: {idempotency: read_only}
services:
  crm:
    tables:
      customers:
        key: [org_code, customer_id]
        columns: {name: string, version: int, is_loaded: bool}
        initial: present
    operations:
      rename:
        subscribe: renamed
        steps:
        - update: customers
          key: [input.org_code, input.customer_id]
          where: row.version < input.version
          set: {name: input.name, version: input.version}
      backfill:
        poll: {table: customers, where: not row.is_loaded}
        steps:
        - call: legacy
          values: {customer: input.customer_id}
          as: old
        - update: customers
          key: [input.org_code, input.customer_id]
          where: not row.is_loaded
          set: {name: old.name, is_loaded: true}
runtime:
  operations:
    crm.rename: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    crm.backfill: {routing: round_robin}
