# Without `for_update`, two requests read one value of the counter, and two tickets get one number.
# The `bookkeeping` mark of the counter hides the race, although its value reaches work.
# expect queue.take/race_freedom: not_proven
services:
  queue:
    tables:
      desks:
        key: [desk_id]
        columns: {last: int}
        initial: present
        bookkeeping: true
      tickets:
        key: [ticket_id]
        columns: {number: int}
        initial: absent
    operations:
      take:
        request:
          fields: {ticket_id: string, desk_id: string}
          identity: [ticket_id]
        steps:
        - transaction:
          - {read: desks, key: input.desk_id, for_update: false, as: desk}
          - update: desks
            key: input.desk_id
            set: {last: desk.last + 1}
          - {read: desks, key: input.desk_id, as: fresh_desk}
        - insert: tickets
          key: input.ticket_id
          values: {number: fresh_desk.last}
          on_conflict: ignore
runtime:
  operations:
    queue.take: {routing: round_robin}
