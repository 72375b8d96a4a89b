# A truck is booked, loaded, unloaded and released, and a redelivery then books it again. `reset_demo` releases at once, but
# only the row of the demo depot, which `book` never names.
# expect fleet.book/idempotency: disproven
topics:
  bookings: {fields: {truck_id: string}, identity: truck_id}
services:
  fleet:
    tables:
      trucks: {key: [depot, truck_id], columns: {status: [free, booked, loaded, unloaded], trips: int}, initial: present}
    operations:
      book:
        subscribe: bookings
        steps: {update: trucks, key: [main, input.truck_id], where: row.status == free, set: {status: booked, trips: row.trips + 1}}
      reset_demo:
        request: &request {fields: {truck_id: string}, identity: truck_id}
        steps: {update: trucks, key: [demo, input.truck_id], set: {status: unloaded}}
      load:
        request: *request
        steps: {update: trucks, key: [main, input.truck_id], where: row.status == booked, set: {status: loaded}}
      unload:
        request: *request
        steps: {update: trucks, key: [main, input.truck_id], where: row.status == loaded, set: {status: unloaded}}
      release:
        request: *request
        steps: {update: trucks, key: [main, input.truck_id], where: row.status == unloaded, set: {status: free}}
runtime: {operations: {fleet.book: {delivery: at_least_once}}}
