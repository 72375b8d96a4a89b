# The last receiver does not test the forwarded field.
# expect billing.charge/idempotency: disproven
# expect routing.forward/idempotency: disproven
# expect shop.place/idempotency: disproven
topics:
  trips: {fields: {trip_id: string, distance: int}, identity: trip_id}
  fares: {fields: {trip_id: string, distance: int}, identity: trip_id}
externals:
  psp: {idempotency: none}
services:
  shop:
    operations:
      place:
        request: {fields: {trip_id: string, distance: int}, identity: trip_id}
        steps: {publish: trips, values: {trip_id: input.trip_id, distance: input.distance}}
  routing:
    operations:
      forward:
        subscribe: trips
        steps: {publish: fares, values: {trip_id: input.trip_id, distance: input.distance}}
  billing:
    operations:
      charge:
        subscribe: fares
        steps:
          - {call: psp, values: {trip_id: input.trip_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    routing.forward: {delivery: at_least_once}
