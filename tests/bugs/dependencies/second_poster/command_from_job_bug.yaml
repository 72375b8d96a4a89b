# One subscriber posts the amount at once, and the other through a table of jobs.
# expect billing.post/idempotency: not_proven
topics:
  events: {fields: {event_id: string, account_id: string, amount: int}, identity: event_id}
  postings: {fields: {source: string, reference: string, account_id: string, amount: int}, identity: [source, reference]}
services:
  ledger:
    tables:
      entries: {key: [source, reference], initial: absent}
      balances: {key: account_id, columns: {balance: int}}
    operations:
      post:
        subscribe: postings
        steps:
          - transaction:
              - {insert: entries, key: [input.source, input.reference], on_conflict: ignore, as: is_new}
              - if: is_new
                then: {insert: balances, key: input.account_id, values: {balance: input.amount}, on_conflict: update, set: {balance: row.balance + input.amount}}
  billing:
    operations:
      post:
        subscribe: events
        steps: {publish: postings, values: {source: fee_a, reference: input.event_id, account_id: input.account_id, amount: input.amount}}
  invoicing:
    tables:
      fees: {key: event_id, columns: {account_id: string, amount: int, is_sent: bool}, initial: absent}
    operations:
      post:
        subscribe: events
        steps: {insert: fees, key: input.event_id, values: {account_id: input.account_id, amount: input.amount, is_sent: false}, on_conflict: ignore}
      relay:
        poll: {table: fees, where: not row.is_sent}
        steps:
          - {publish: postings, values: {source: fee_b, reference: input.event_id, account_id: input.account_id, amount: input.amount}}
          - {update: fees, key: input.event_id, set: {is_sent: true}}
runtime:
  operations:
    billing.post: {delivery: at_least_once}
    invoicing.post: {delivery: at_least_once}
    ledger.post: {delivery: at_least_once}
