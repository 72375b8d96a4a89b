# The event ends the backfill of its row.
# expect crm.backfill/race_freedom: proven
topics:
  renamed:
    fields: {event_id: string, customer_id: string, name: string, version: sequence}
    identity: [event_id]
externals:
  legacy: {idempotency: read_only}
services:
  crm:
    tables:
      customers:
        key: [customer_id]
        columns: {name: string, version: int, is_loaded: bool}
        initial: present
    operations:
      rename:
        subscribe: renamed
        steps:
        - update: customers
          key: input.customer_id
          where: row.version < input.version
          set: {name: input.name, version: input.version, is_loaded: true}
      backfill:
        poll: {table: customers, where: not row.is_loaded}
        steps:
        - call: legacy
          values: {customer: input.customer_id}
          as: old
        - update: customers
          key: input.customer_id
          where: not row.is_loaded
          set: {name: old.name, is_loaded: true}
runtime:
  operations:
    crm.rename: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    crm.backfill: {routing: round_robin}
