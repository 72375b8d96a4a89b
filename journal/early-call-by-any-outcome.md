# A cancellation that overtook its booking was proven unless an outcome was named `not_found`

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** The carrier answered `refused`, the subscriber acknowledged, and the booking then stayed.
- **Cause.** The pattern selected outcomes by name, and looked only at two subscribers that call one external.
- **Fix.** Each ignored failed outcome counts if another call sends the same entity with other literals. That covers a gateway, two branches of one handler, and for `not_found` a second external.
- **Option not taken.** Any common field, as for `not_found`, added 65 hazards to the generated company, whose keys share only the name `event_id`.
- **Test.** `tests/bugs/lost_work/early_call_at_provider`. The earlier code proves the new faulty models.
