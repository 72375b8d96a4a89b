# Correct: the first event activates the user, and each event adds its points.
# expected failure: a faulty design has the same steps
# expect app.earn/race_freedom: proven
topics:
  purchases: {fields: {event_id: string, user_id: string, points: int}, identity: event_id}
services:
  app:
    tables:
      users: {key: user_id, columns: {status: [new, active]}, initial: present}
      points: {key: user_id, columns: {total: int}, initial: present}
      inbox: {key: id, bookkeeping: true, initial: absent}
    operations:
      earn:
        subscribe: purchases
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: users, key: input.user_id, where: row.status == new, set: {status: active}}
              - {update: points, key: input.user_id, set: {total: row.total + input.points}}
runtime: {operations: {app.earn: {delivery: at_least_once}}}
