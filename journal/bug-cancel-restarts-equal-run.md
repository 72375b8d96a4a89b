# A cancellation restarted an equal run

- **Found by.** An independent test of the service, by a model.
- **Symptom.** When the executing one of two equal runs was cancelled, the other searched all states
  again, with a new deadline.
- **Cause.** The equal run was only a queued row, so the checks had no other waiter.
- **Fix.** A cancelled run blocks its job until it ends. Its owner claims the first equal run,
  continues the execution under that lease, and gives the cancelled run a report from the cache.
  Letting searches linger for a few seconds would help only if the same server claimed the next run.
  Swapping the leases in the transaction of the cancellation would let a claim of the cancelled run
  overtake the owner's heartbeat.
  The successor's `state_count` has only the states after the transfer.
- **Cost.** One more transaction for each cancellation of a running run. The execution stays in the
  share of its first submitter.
- **Test.** `tests/service/test_interrupted_work.py`, on both dialects
