# `label` reaches its update at once, but races with `recall` only on a parcel that is loaded.
# expect depot.label/race_freedom: unknown
services:
  depot:
    tables:
      parcels:
        key: parcel_id
        columns: {status: [new, weighed, packed, loaded, recalled, labelled]}
        initial: {status: new}
    operations:
      weigh:
        request: &request {fields: {parcel_id: string}, identity: parcel_id}
        steps: {update: parcels, key: input.parcel_id, where: row.status == new, set: {status: weighed}}
      pack:
        request: *request
        steps: {update: parcels, key: input.parcel_id, where: row.status == weighed, set: {status: packed}}
      load:
        request: *request
        steps: {update: parcels, key: input.parcel_id, where: row.status == packed, set: {status: loaded}}
      recall:
        request: *request
        steps: {update: parcels, key: input.parcel_id, where: row.status == loaded, set: {status: recalled}}
      label:
        request: *request
        steps:
          - {read: parcels, key: input.parcel_id, as: parcel}
          - if: parcel.status != recalled
            then: {update: parcels, key: input.parcel_id, where: row.status == loaded or row.status == recalled or row.status == new, set: {status: labelled}}
runtime: {operations: {depot.label: {routing: round_robin}}}
