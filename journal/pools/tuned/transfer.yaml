services:
  bank:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present, invariant: row.balance >= 0}
      transfers: {key: transfer_id, columns: {status: [debited, credited, refused]}, initial: absent}
    operations:
      transfer:
        request: {fields: {transfer_id: string, source: string, target: string, amount: {int: {min: 1}}}, identity: transfer_id}
        requires: {result_replay: true}
        steps:
          - transaction:
              - {insert: transfers, key: input.transfer_id, values: {status: debited}, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {update: accounts, key: input.source, where: row.balance >= input.amount, set: {balance: row.balance - input.amount}, as: is_covered}
                  - {if: not is_covered, then: {update: transfers, key: input.transfer_id, set: {status: refused}}}
          - transaction:
              - {read: transfers, key: input.transfer_id, for_update: true, as: transfer}
              - {if: transfer.status == refused, then: {return: refused}}
              - if: transfer.status == debited
                then:
                  - {update: accounts, key: input.target, set: {balance: row.balance + input.amount}}
                  - {update: transfers, key: input.transfer_id, set: {status: credited}}
runtime:
  operations:
    bank.transfer: {routing: round_robin}
  services:
    bank: {lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
