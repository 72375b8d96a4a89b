# The limit is compared with the counter only in the later half of 256 combinations of branches. Once it is reached, each retry sends an alert.
# expect meter.count/idempotency: not_proven
externals:
  alerts: {idempotency: none}
services:
  meter:
    tables:
      meters: {key: meter_id, columns: {total: int}, initial: {total: 0}}
      inbox: {key: reading_id, initial: absent, bookkeeping: true}
    operations:
      count:
        request:
          fields: {reading_id: string, meter_id: string, is_new: bool, has_fee_1: bool, has_fee_2: bool, has_fee_3: bool, has_fee_4: bool, has_fee_5: bool, has_fee_6: bool, has_fee_7: bool}
          identity: reading_id
        steps:
          - {read: meters, key: input.meter_id, as: meter}
          - {if: input.is_new, then: {let: {base: 0}}, else: {let: {base: meter.total}}}
          - {if: input.has_fee_1, then: {let: {fee_1: 1}}, else: {let: {fee_1: 0}}}
          - {if: input.has_fee_2, then: {let: {fee_2: 2}}, else: {let: {fee_2: 0}}}
          - {if: input.has_fee_3, then: {let: {fee_3: 4}}, else: {let: {fee_3: 0}}}
          - {if: input.has_fee_4, then: {let: {fee_4: 8}}, else: {let: {fee_4: 0}}}
          - {if: input.has_fee_5, then: {let: {fee_5: 16}}, else: {let: {fee_5: 0}}}
          - {if: input.has_fee_6, then: {let: {fee_6: 32}}, else: {let: {fee_6: 0}}}
          - {if: input.has_fee_7, then: {let: {fee_7: 64}}, else: {let: {fee_7: 0}}}
          - {if: base + fee_1 + fee_2 + fee_3 + fee_4 + fee_5 + fee_6 + fee_7 > 1000, then: {call: alerts}}
          - transaction:
              - {insert: inbox, key: input.reading_id, on_conflict: ignore, as: is_first}
              - {if: is_first, then: {update: meters, key: input.meter_id, set: {total: row.total + 1}}}
