# One user of each procedure that `retrycheck procedures` prints.
topics:
  deposits: {fields: {event_id: string, account_id: string, amount: int}, identity: event_id}
  scans:
    fields: {event_id: string, parcel_id: string, version: sequence, depot: string}
    identity: event_id
externals:
  psp: {idempotency: by_key, once_per: payment_id}
  customs: {idempotency: by_key, once_per: job_id}
services:
  ledger:
    tables:
      inbox: {key: [handler, event_id], bookkeeping: true}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      deposit:
        subscribe: deposits
        steps:
          - use: run_once
            arguments:
              inbox: inbox
              message_id: [deposit, input.event_id]
              body: {update: accounts, key: input.account_id, set: {balance: row.balance + input.amount}}
  billing:
    tables:
      claims: {key: payment_id, columns: {is_done: bool}, bookkeeping: true, initial: absent}
    operations:
      charge:
        request: {fields: {payment_id: string}, identity: payment_id}
        steps:
          - use: run_under_lease
            arguments: {claims: claims, claim_id: input.payment_id, body: {call: psp, key: input.payment_id}}
  shop:
    tables:
      results: {key: request_id, columns: {result: string}, bookkeeping: true}
      orders: {key: order_id, initial: absent}
    operations:
      create:
        request: {fields: {request_id: string}, identity: request_id}
        requires: {result_replay: true}
        steps:
          - let: {new_id: fresh()}
          - use: return_stored_result
            arguments:
              results: results
              request_id: input.request_id
              new_result: new_id
              body: {insert: orders, key: new_id}
  tracking:
    tables:
      versions: {key: parcel_id, columns: {version: int}, bookkeeping: true}
      positions: {key: parcel_id, columns: {depot: string}, initial: present}
    operations:
      record:
        subscribe: scans
        requires: {ordering: {key: parcel_id}}
        steps:
          - use: run_if_newer
            arguments:
              versions: versions
              entity_id: input.parcel_id
              new_version: input.version
              body: {update: positions, key: input.parcel_id, set: {depot: input.depot}}
  filings:
    tables:
      jobs: {key: job_id, columns: {status: [queued, running, done]}}
    operations:
      work:
        poll: {table: jobs, where: row.status == queued}
        steps:
          - use: run_job
            arguments: {jobs: jobs, job_id: input.job_id, body: {call: customs, key: input.job_id}}
      requeue:
        poll: {table: jobs, where: row.status == running and expired()}
        steps: {use: requeue_job, arguments: {jobs: jobs, job_id: input.job_id}}
runtime:
  operations:
    ledger.deposit: {delivery: at_least_once}
    tracking.record: {delivery: at_least_once}
