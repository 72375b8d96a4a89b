# A new subscriber seems to change the key of a shared inbox

**Found** by the main job on an independently written company. After an edit that only added a subscriber, a check of
an unchanged wide handler took 45 s, although its plain check takes 0.3 s by rule.

**Cause.** The new subscriber's identity is a derived value, and it is an argument of the `derive` key of the service's
inbox. So the lowered key of that table gets one more part, in the edit alone. The rollout check compares lowered
models: it takes the inbox for a new table, searches each handler that uses it, and finds that a redelivery to the new
release does its work twice. The comparison also reports the key as weakened. Both are false, and block the edit.

**Fix.** Both releases are [lowered with one layout](bug-new-call-widens-identity.md).

**Test.** `tests/constructs/test_shared_derived_keys.py`.
