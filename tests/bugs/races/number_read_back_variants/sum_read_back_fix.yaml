# The corrected twin of sum_read_back_bug.yaml.
# expect ledger.post/race_freedom: proven
topics:
  postings:
    fields: {posting_id: string, account_id: string, amount: int}
    identity: [posting_id]
services:
  ledger:
    tables:
      postings:
        key: [account_id, posting_id]
        columns: {amount: int}
        initial: absent
      statements:
        key: [posting_id]
        columns: {running_balance: int}
        initial: absent
    operations:
      post:
        subscribe: postings
        steps:
        - isolation: serializable
          transaction:
          - insert: postings
            key: [input.account_id, input.posting_id]
            values: {amount: input.amount}
            on_conflict: ignore
          - {read: postings, prefix: input.account_id, sum: row.amount, as: all}
          - insert: statements
            key: input.posting_id
            values: {running_balance: all.sum}
            on_conflict: ignore
runtime:
  operations:
    ledger.post: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
