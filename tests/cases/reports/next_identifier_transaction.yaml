# The proposed fix is a transaction, which does not block a plain read in MySQL.
# expect store.next_identifier/race_freedom: disproven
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
              - {read: sequences, key: order_number, as: sequence}
              - {update: sequences, key: order_number, set: {next_id: sequence.next_id + 1}}
          - {return: ok, values: {number: sequence.next_id}}
        requires: {idempotency: false}
runtime:
  operations:
    store.next_identifier: {routing: round_robin}
