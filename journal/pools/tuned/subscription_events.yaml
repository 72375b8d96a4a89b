topics:
  changes: {fields: {event_id: string, customer_id: string, version: sequence, plan: [free, basic, pro]}, identity: event_id}
externals:
  crm: {idempotency: overwrite}
  psp: {idempotency: by_key, once_per: event_id, outcomes: [ok, declined], failed_outcomes: declined}
services:
  billing:
    tables:
      subscriptions: {key: customer_id, columns: {version: int, plan: [free, basic, pro]}, initial: any}
      invoices: {key: event_id, columns: {status: [open, paid, unpaid]}, initial: absent}
    operations:
      change_plan:
        subscribe: changes
        requires: {ordering: {key: customer_id}}
        steps:
          - transaction:
              - {insert: subscriptions, key: input.customer_id, values: {version: input.version, plan: input.plan}, on_conflict: update, where: row.version < input.version, as: is_newer}
              - if: is_newer and input.plan != free
                then: {insert: invoices, key: input.event_id, values: {status: open}}
          - {read: invoices, key: input.event_id, as: invoice}
          - if: invoice.status == open
            then:
              - {call: psp, key: input.event_id, values: {plan: input.plan}, as: charge}
              - if: charge.outcome == ok
                then: {update: invoices, key: input.event_id, where: row.status == open, set: {status: paid}}
                else: {update: invoices, key: input.event_id, where: row.status == open, set: {status: unpaid}}
runtime:
  topics:
    changes: {ordering: none}
  operations:
    billing.change_plan: {delivery: at_least_once, routing: round_robin}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
