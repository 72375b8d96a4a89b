# An update outside the transaction replaces the version that the other doctor's transaction has read, so both leave.
# expect shop.leave/race_freedom: unknown
services:
  shop:
    tables:
      doctors: {key: name, columns: {is_on_call: bool, visit_count: int}, initial: present}
    operations:
      leave:
        request: {fields: {request_id: string, name: string, colleague: string}, identity: request_id}
        steps:
          - {update: doctors, key: input.name, set: {visit_count: row.visit_count + 1}}
          - isolation: serializable
            transaction:
              - {read: doctors, key: input.colleague, as: colleague}
              - if: colleague.is_on_call
                then: {update: doctors, key: input.name, set: {is_on_call: false}}
runtime:
  operations:
    shop.leave: {routing: round_robin}
