# A job geocodes the address of its message and stores the result, after the job of a newer address.
# expect crm.set_address/race_freedom: not_proven
externals:
  geocoder: {idempotency: read_only}
topics:
  moved: {fields: {request_id: string, user_id: string, address: string}, identity: [request_id]}
services:
  crm:
    tables:
      users: {key: [user_id], columns: {address: string, location: {optional: string}}, initial: present}
      inbox: {key: [request_id], bookkeeping: true, initial: absent}
      results: {key: [request_id], bookkeeping: true, initial: absent}
    operations:
      set_address:
        request: {fields: {request_id: string, user_id: string, address: string}, identity: [request_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: users, key: input.user_id, set: {address: input.address}}
          - {publish: moved, outbox: events, values: {request_id: input.request_id, user_id: input.user_id, address: input.address}}
      geocode:
        subscribe: moved
        steps:
        - {call: geocoder, values: {address: input.address}, as: answer}
        - transaction:
          - {insert: results, key: input.request_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: users, key: input.user_id, set: {location: answer.location}}
runtime:
  operations:
    crm.set_address: {routing: round_robin}
    crm.geocode: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
