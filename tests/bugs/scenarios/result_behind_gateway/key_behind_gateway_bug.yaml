# Two returns resolve to one office through a gateway. The office is the provider key, so the second is never filed.
# expect fiscal.file/recoverability: not_proven
topics:
  returns:
    fields: {return_id: string, postcode: string}
    identity: [return_id]
externals:
  authority: {idempotency: by_key, on_mismatch: replay}
services:
  geo:
    tables:
      offices:
        key: [postcode]
        columns: {office_id: string}
        initial: present
    operations:
      locate:
        request:
          fields: {postcode: string}
          identity: [postcode]
        steps:
        - {read: offices, key: input.postcode, as: office}
        - return: ok
          values: {office_id: office.office_id}
  gateway:
    operations:
      locate:
        request:
          fields: {request_id: string, postcode: string}
          identity: [request_id]
        steps:
        - call: geo.locate
          values: {postcode: input.postcode}
          as: found
        - return: ok
          values: {office_id: found.office_id}
  fiscal:
    operations:
      file:
        subscribe: returns
        steps:
        - call: gateway.locate
          values: {request_id: input.return_id, postcode: input.postcode}
          as: found
        - call: authority
          key: found.office_id
          values: {return_id: input.return_id, office: found.office_id}
runtime:
  operations:
    geo.locate: {routing: round_robin}
    gateway.locate: {routing: round_robin}
    fiscal.file: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
