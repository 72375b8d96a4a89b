# Tests of the store leak shared memory

- **Found by.** A run of the store's tests, by a model.
- **Symptom.** After many runs on one machine, no PostgreSQL started: "could not create shared memory segment".
- **Cause.** A killed postmaster leaves a System V segment, which only a later start from the same directory removes. The limit is 4096.
- **Fix.** `ReplicatedStore.kill` removes the segment that the node's PID file names. A node that discards its data can still leave one.
