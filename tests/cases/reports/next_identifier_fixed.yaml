# The read locks the row.
# expect store.next_identifier/race_freedom: proven
# expect store.next_identifier/recoverability: proven
services:
  store:
    tables:
      sequences: {key: name, columns: {next_id: int}, initial: present}
    operations:
      next_identifier:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - isolation: mysql_repeatable_read
            transaction:
              - {read: sequences, key: order_number, for_update: true, as: sequence}
              - {update: sequences, key: order_number, set: {next_id: sequence.next_id + 1}}
          - {return: ok, values: {number: sequence.next_id}}
        requires: {idempotency: false}
runtime:
  operations:
    store.next_identifier: {routing: round_robin}
