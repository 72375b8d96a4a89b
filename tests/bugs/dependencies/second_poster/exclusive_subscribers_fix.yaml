# The kind of an event selects the one subscriber that posts its amount.
# expect billing.post/idempotency: proven
topics:
  events: {fields: {event_id: string, kind: [domestic, foreign], account_id: string, amount: int}, identity: event_id}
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
        steps: {if: input.kind == domestic, then: {publish: postings, values: {source: fee_a, reference: input.event_id, account_id: input.account_id, amount: input.amount}}}
  invoicing:
    operations:
      post:
        subscribe: events
        steps: {if: input.kind == foreign, then: {publish: postings, values: {source: fee_b, reference: input.event_id, account_id: input.account_id, amount: input.amount}}}
runtime:
  operations:
    billing.post: {delivery: at_least_once}
    invoicing.post: {delivery: at_least_once}
    ledger.post: {delivery: at_least_once}
