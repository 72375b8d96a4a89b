"""A mix of values that needs more inputs of a continuation than the bounds allow."""

from retrycheck.model.loader import ModelLoader
from tests.support.runs import get_obligations, run_model

# Two attempts of one input read different versions only if a second input publishes between them.
MODEL = b"""
topics:
  approvals:
    fields: {event_id: string, shipment_id: string, duty: int}
    identity: event_id
  updates:
    fields: {event_id: string, shipment_id: string, version: int}
    identity: event_id
services:
  gateway:
    tables:
      shipments: {key: shipment_id, columns: {weight: int, version: int}}
      history: {key: shipment_id, columns: {entry: string}, unique: false, initial: absent}
      inbox: {key: event_id, initial: absent, bookkeeping: true}
    operations:
      register:
        subscribe: updates
        steps:
        - transaction:
          - insert: shipments
            key: input.shipment_id
            values: {weight: 0, version: 0}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - {insert: history, key: input.shipment_id, values: {entry: register}}
      accrue:
        subscribe: approvals
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {read: shipments, key: input.shipment_id, as: current}
            - if: exists(current)
              then:
              - update: shipments
                key: input.shipment_id
                where: row.version == current.version
                set: {weight: current.weight + input.duty, version: current.version + 1}
                as: is_swapped
              - if: not is_swapped
                then:
                - {fail: conflict}
              - publish: updates
                values:
                  event_id: fresh()
                  shipment_id: input.shipment_id
                  version: current.version + 1
              - {insert: history, key: input.shipment_id, values: {entry: accrue}}
"""


def test_execution_beyond_the_capacity_of_a_continuation_is_a_limit():
    goal_id = "gateway.accrue/recoverability"
    report = run_model(ModelLoader().load({"model.yaml": MODEL}), select=(goal_id,))
    obligation = get_obligations(report)[goal_id]
    assert (obligation.verdict, obligation.cause) == ("unknown", "limit")
    assert "more inputs of a continuation" in obligation.reason
