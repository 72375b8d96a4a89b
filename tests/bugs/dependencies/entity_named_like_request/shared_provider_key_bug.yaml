# The deposit and the fare of one ride have one provider key, so the fare is never charged.
# expect rides.complete/recoverability: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  rides:
    tables:
      rides: {key: ride_request_id, columns: {is_complete: bool}}
    operations:
      book:
        request: {fields: {ride_request_id: string, deposit: int}, identity: ride_request_id}
        steps:
          - {call: psp, key: input.ride_request_id, values: {amount: input.deposit}}
          - {insert: rides, key: input.ride_request_id, values: {is_complete: false}, on_conflict: ignore}
      complete:
        request: {fields: {ride_request_id: string, fare: int}, identity: ride_request_id}
        steps:
          - {call: psp, key: [input.ride_request_id], values: {amount: input.fare}}
          - {update: rides, key: input.ride_request_id, set: {is_complete: true}}
