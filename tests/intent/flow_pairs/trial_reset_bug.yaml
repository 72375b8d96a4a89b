# One trial for a customer; closing the account deletes the row, and a new signup gives another trial.
# expect trial/invariants: disproven
topics:
  trials: {fields: {request_id: string, customer_id: string}, identity: request_id}
externals:
  credits: {idempotency: by_key}
flows:
  trial: {key: customer_id, counters: [granted], invariant: row.granted <= 1, covers: credits}
services:
  accounts:
    tables: {accounts: {key: customer_id, columns: {open: bool}, initial: absent}}
    operations:
      sign_up:
        request: {fields: {request_id: string, customer_id: string}, identity: request_id}
        steps: [{transaction: [{insert: accounts, key: input.customer_id, values: {open: true}, on_conflict: ignore, as: won}, {if: won, then: [{publish: trials, outbox: events, values: {request_id: input.request_id, customer_id: input.customer_id}}]}]}]
      close: {request: {fields: {customer_id: string}, identity: customer_id}, steps: [{delete: accounts, key: input.customer_id}]}
  billing:
    operations:
      grant: {subscribe: trials, steps: [{call: credits, key: input.request_id, counts: {trial.granted: input.customer_id}}]}
runtime:
  operations:
    billing.grant: {delivery: at_least_once}

