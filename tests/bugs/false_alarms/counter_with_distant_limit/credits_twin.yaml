# A stored counter of at most 100 credits keeps the uses within the grants, which a call counts.
# expected failure: a later row or a skip of the counter lacks the counts of earlier inputs
# The labels are model-labelled.
# expect credit/invariants: proven
topics:
  grants: {fields: {id: string, user: string}, identity: id}
  uses: {fields: {id: string, user: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step}
flows:
  credit: {key: user, counters: [granted, used], invariant: row.used <= row.granted}
services:
  credits:
    tables:
      accounts: {key: user, columns: {credits: int}, initial: {credits: 0}}
      seen: {key: [kind, id], bookkeeping: true, initial: absent}
    operations:
      grant:
        subscribe: grants
        steps:
          - {call: psp, key: input.id, counts: {credit.granted: input.user}}
          - transaction:
              - {insert: seen, key: [grant, input.id], on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.user, where: row.credits < 100, set: {credits: row.credits + 1}}}
      use:
        subscribe: uses
        steps:
          - transaction:
              - {insert: seen, key: [use, input.id], on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: accounts, key: input.user, where: row.credits > 0, set: {credits: row.credits - 1}, counts: {credit.used: input.user}}
