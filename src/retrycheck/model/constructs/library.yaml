# The procedures that `retrycheck procedures` prints. Each repository may hold an equal copy.
procedures:
  run_once:
    description: >-
      An inbox. Runs `body` in the transaction that records `message_id`, unless that is recorded.
      `inbox` has `bookkeeping: true`. `body` holds writes, and publishes through an outbox.
    parameters: {inbox: table, message_id: value, body: steps}
    steps:
      - transaction:
          - {insert: inbox, key: message_id, on_conflict: ignore, as: is_first}
          - {if: is_first, then: {use: body}}

  run_under_lease:
    description: >-
      A claim with a lease. Runs `body` until one attempt finishes it, and turns other attempts away
      until the claim expires. `claims` has `bookkeeping: true`, `initial: absent` and the column
      `is_done: bool`. An attempt that takes over runs `body` again, so its calls need keys.
    parameters: {claims: table, claim_id: value, body: steps}
    steps:
      - {insert: claims, key: claim_id, values: {is_done: false}, on_conflict: ignore, as: is_owner}
      - if: not is_owner
        then:
          - {read: claims, key: claim_id, as: claim}
          - {if: claim.is_done, then: {return: ok}}
          - {if: not expired(), then: {fail: in_progress}}
      - use: body
      - {update: claims, key: claim_id, set: {is_done: true}}

  return_stored_result:
    description: >-
      A stored result. The first attempt stores `new_result` and runs `body` in one transaction, and
      each attempt returns what is stored. `results` has `bookkeeping: true` and the column `result`.
    parameters: {results: table, request_id: value, new_result: value, body: steps}
    steps:
      - transaction:
          - insert: results
            key: request_id
            values: {result: new_result}
            on_conflict: ignore
            as: is_first
          - {if: is_first, then: {use: body}}
      - {read: results, key: request_id, as: stored}
      - {return: ok, values: {result: stored.result}}

  run_if_newer:
    description: >-
      A version guard. Runs `body` in the transaction that raises the version of `entity_id`, and
      skips an older or an equal one. `versions` has `bookkeeping: true` and the column `version: int`.
    parameters: {versions: table, entity_id: value, new_version: value, body: steps}
    steps:
      - transaction:
          - insert: versions
            key: entity_id
            values: {version: new_version}
            on_conflict: update
            where: row.version < new_version
            as: is_newer
          - {if: is_newer, then: {use: body}}

  run_job:
    description: >-
      A job table. Claims a queued job, runs `body`, and marks the job as done. Use it in a poller of
      `row.status == queued`. `jobs` has the column `status: [queued, running, done]`. A job that is
      requeued runs `body` again, so its calls need keys.
    parameters: {jobs: table, job_id: value, body: steps}
    steps:
      - update: jobs
        key: job_id
        where: row.status == queued
        set: {status: running}
        bookkeeping: true
        as: is_claimed
      - {if: not is_claimed, then: {return: ok}}
      - use: body
      - {update: jobs, key: job_id, where: row.status == running, set: {status: done}}

  requeue_job:
    description: >-
      Returns the claim of `run_job`. Use it in a poller of `row.status == running and expired()`.
    parameters: {jobs: table, job_id: value}
    steps:
      - update: jobs
        key: job_id
        where: row.status == running
        set: {status: queued}
        bookkeeping: true
