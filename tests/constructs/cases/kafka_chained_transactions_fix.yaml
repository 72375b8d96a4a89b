# expect pricing.price/idempotency: not_disproven
# Each ride is committed once, so no second record exists.
topics:
  swipes: {fields: {swipe_id: string}, identity: swipe_id, duplicate_records: excluded}
  rides: {fields: {swipe_id: string}, identity: swipe_id, duplicate_records: excluded}
  fares: {fields: {fare_id: string, swipe_id: string}, identity: fare_id}
services:
  gates:
    operations:
      match:
        subscribe: {topic: swipes, transactional: true}
        steps: {publish: rides, values: {swipe_id: input.swipe_id}}
  pricing:
    operations:
      price:
        subscribe: {topic: rides, transactional: true}
        steps: {publish: fares, values: {fare_id: fresh(), swipe_id: input.swipe_id}}
runtime:
  operations:
    gates.match: {delivery: at_least_once}
    pricing.price: {delivery: at_least_once}
