# An inbox row stops the redelivery.
# expect fleet.book/idempotency: proven
topics:
  bookings: {fields: {truck_id: string}, identity: truck_id}
services:
  fleet:
    tables:
      trucks:
        key: truck_id
        columns: {is_booked: bool, trips: int, is_approved_1: bool, is_approved_2: bool, is_approved_3: bool, is_approved_4: bool, is_approved_5: bool, is_approved_6: bool}
        initial: {is_booked: false, is_approved_1: false, is_approved_2: false, is_approved_3: false, is_approved_4: false, is_approved_5: false, is_approved_6: false}
      inbox: {key: truck_id, initial: absent, bookkeeping: true}
    operations:
      book:
        subscribe: bookings
        steps:
          transaction:
            - {insert: inbox, key: input.truck_id, on_conflict: ignore, as: is_new}
            - {if: not is_new, then: {return: ok}}
            - {update: trucks, key: input.truck_id, where: not row.is_booked, set: {is_booked: true, trips: row.trips + 1}}
      approve_1:
        request: &request {fields: {truck_id: string}, identity: truck_id}
        steps: {update: trucks, key: input.truck_id, set: {is_approved_1: true}}
      approve_2:
        request: *request
        steps: {update: trucks, key: input.truck_id, where: row.is_approved_1, set: {is_approved_2: true}}
      approve_3:
        request: *request
        steps: {update: trucks, key: input.truck_id, where: row.is_approved_2, set: {is_approved_3: true}}
      approve_4:
        request: *request
        steps: {update: trucks, key: input.truck_id, where: row.is_approved_3, set: {is_approved_4: true}}
      approve_5:
        request: *request
        steps: {update: trucks, key: input.truck_id, where: row.is_approved_4, set: {is_approved_5: true}}
      approve_6:
        request: *request
        steps: {update: trucks, key: input.truck_id, where: row.is_approved_5, set: {is_approved_6: true}}
      release:
        request: *request
        steps: {update: trucks, key: input.truck_id, where: row.is_approved_6, set: {is_booked: false}}
runtime: {operations: {fleet.book: {delivery: at_least_once}}}
