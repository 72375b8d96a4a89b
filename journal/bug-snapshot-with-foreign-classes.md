# A snapshot of a large company could not be restored

**Found** by `benchmarks.planner --snapshot` on the company with flows, before any release: a start from a snapshot took as long as a cold one.

**Cause.** A snapshot may name only data classes, and `decode_pipeline` silently starts anew otherwise. Two changes put others into derived relations. To compare an entry with the declared model's, a form can compute it for a step that it
lacks, which stores a `KeyError`. And the shape of a sender's input holds the types of its literals. The tests restored only small models, which had neither.

**Fix.** A stored error is replaced by a marker, and its first reader computes it again. `bool`, `int` and `str` are permitted, and the type of `None` is restored without a call of `type`.
An independently written company then starts in 3.8 CPU-seconds. No answer was wrong.

**Tests.** `test_snapshot_survives_the_error_of_a_derived_relation` and `test_snapshot_of_a_company_holds_only_permitted_classes`.
