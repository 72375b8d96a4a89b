# Each vote that completes the join pays under the key of the claim.
# expect app.vote/recoverability: proven
topics:
  vote_events:
    fields: {claim_id: string, voter_id: string}
    identity: [claim_id, voter_id]
externals:
  bank: {idempotency: by_key}
services:
  app:
    tables:
      votes:
        key: [claim_id, voter_id]
        initial: absent
    operations:
      vote:
        subscribe: vote_events
        steps:
        - insert: votes
          key: [input.claim_id, input.voter_id]
          on_conflict: ignore
        - {read: votes, prefix: input.claim_id, as: v}
        - if: v.count >= 2
          then:
          - {call: bank, key: input.claim_id}
runtime:
  operations:
    app.vote: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    vote_events: {ordering: none}
  externals:
    bank: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
