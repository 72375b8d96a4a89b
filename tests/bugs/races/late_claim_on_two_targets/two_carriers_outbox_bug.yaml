# A load is tendered to one of two carriers before the claim.
# expect shop.book/race_freedom: not_proven
topics:
  tenders:
    fields:
      event_id: string
      load_id: string
      mode: [road, rail]
    identity: event_id
externals:
  trucking: {idempotency: by_key, on_mismatch: replay}
  railway: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      loads:
        key: load_id
        columns:
          status: [open, booked]
        initial: present
    operations:
      book:
        subscribe: tenders
        steps:
        - {read: loads, key: input.load_id, as: load}
        - if: load.status != open
          then:
          - {return: ok}
        - if: input.mode == road
          then:
          - {call: trucking, key: input.load_id}
          else:
          - {call: railway, key: input.load_id}
        - update: loads
          key: input.load_id
          where: row.status == open
          set: {status: booked}
          as: is_booked
        - if: not is_booked
          then:
          - {return: lost}
runtime:
  operations:
    shop.book: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
