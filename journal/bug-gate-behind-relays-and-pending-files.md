# The gate passed edits behind relays, of exempt sends, and beside pending files

- **Found by:** an independent test of the gate, by a model, of the fixes `ca68366`, `b3b1e5b` and `8792917`.

| Symptom | Cause | Fix |
|---|---|---|
| A charge behind a relay with `bookkeeping` lost its key, with exit 0 | Only steps with work were followed | Every send is followed |
| An exempt send lost its outbox, or began to renew its identity beside another such sender | Only receivers were listed | The send is listed too |
| Two branches of `expired()` sent different literals as the identity | Literals counted as stable | They vary if another attempt can take another branch |
| A receiver dropped its test of an input field | Such a condition counted as no protection | It counts |
| A receiver behind a relay began to count a shared identity | Only direct receivers were listed | Receivers of a passed identity are too |
| A shipment moved behind an `atomic` or marked relay that drops its message | Only the level of the shipping operation was compared | Work that changes its input must gain no such sender |
| A new optional field failed the gate beside a hazard | The send got a `null` for it | A `null` in a message is no part of the digest |
| A topic lost its `ordering` while its subscriber was pending | No check of the head read that fact | The report has a digest of each topic's facts |
| A pending external behind a YAML alias was not seen | Only the section was scanned | With an alias, its file is scanned |
| A service named `delivery` was blocked by an unrelated pending fact | Each word counted as the name of a service | Only if the section mentions `services` |
| Revoking a token made the submissions of another team exit 2 | A token that was valid at an old publication no longer counted | It counts |

- **Tests:** `tests/bugs/gate/charge_behind_exempt_send`, `tests/bugs/gate/edit_behind_known_hazard`, `tests/report/test_pending_components.py` and
  `tests/service/test_ownership.py`.
