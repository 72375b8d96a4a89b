topics:
  bids: {fields: {bid_id: string, lot_id: string, amount: int}, identity: bid_id}
  outbid: {fields: {bid_id: string}, identity: bid_id}
externals:
  escrow: {idempotency: by_key, once_per: bid_id}
services:
  auction:
    tables:
      lots: {key: lot_id, columns: {best: int, leader: {optional: string}}, initial: present}
      bids: {key: bid_id, columns: {status: [accepted, secured, low]}, initial: absent}
    operations:
      place:
        subscribe: bids
        steps:
          - transaction:
              - {insert: bids, key: input.bid_id, values: {status: low}, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {read: lots, key: input.lot_id, for_update: true, as: lot}
                  - if: input.amount > lot.best
                    then:
                      - {update: lots, key: input.lot_id, set: {best: input.amount, leader: input.bid_id}}
                      - {update: bids, key: input.bid_id, set: {status: accepted}}
                      - {if: lot.leader != null, then: {publish: outbid, outbox: events, values: {bid_id: lot.leader}}}
          - {read: bids, key: input.bid_id, as: bid}
          - if: bid.status == accepted
            then:
              - {call: escrow, key: input.bid_id, values: {amount: input.amount}}
              - {update: bids, key: input.bid_id, where: row.status == accepted, set: {status: secured}}
runtime:
  operations:
    auction.place: {delivery: at_least_once, routing: round_robin}
  services:
    auction: {lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
