# expect accounts.apply/idempotency: proven
# expect accounts.apply/recoverability: proven
# expect accounts.apply/race_freedom: proven
# One consumer gets the events of an account one by one, and in order.
topics:
  changes:
    fields: {event_id: string, account_id: string}
    identity: event_id
    messages: {stopped: {}, resumed: {}}
services:
  accounts:
    tables:
      inbox: {key: event_id, bookkeeping: true}
      accounts: {key: account_id, columns: {status: [active, stopped]}, initial: present}
    operations:
      apply:
        subscribe: changes
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
              - {if: not is_first, then: {return: ok}}
              - match: input.message
                cases:
                  stopped: {update: accounts, key: input.account_id, set: {status: stopped}}
                  resumed: {update: accounts, key: input.account_id, set: {status: active}}
runtime:
  topics:
    changes: {ordering: {key: account_id}, publish_order: preserved}
  operations:
    accounts.apply: {delivery: at_least_once, after_failure: block, routing: {key: account_id}, pool: workers}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
