# A poller counts the days down.
# expect b.charge/idempotency: not_proven
topics:
  t1: {fields: {event_id: string, user_id: string}, identity: event_id}
services:
  b:
    tables:
      passes: {key: user_id, columns: {days: int, total: int}, initial: present}
    operations:
      charge:
        subscribe: t1
        steps: {update: passes, key: input.user_id, where: row.days == 0, set: {days: 30, total: row.total + 1}}
      tick:
        poll: {table: passes, where: row.days > 0 and expired(), identity: days}
        steps: {update: passes, key: input.user_id, where: row.days == input.days, set: {days: row.days - 1}}
runtime:
  operations:
    b.charge: {delivery: at_least_once}
