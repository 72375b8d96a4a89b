# etcd 3.6 refuses both names of an option

- **Found by.** A comparison with the source of etcd 3.6.18, by a model.
- **Cause.** etcd ignores unknown variables, so a node set the old and the new name of the option that skips the check of a peer's address. Version 3.6 knows both, and refuses them together.
- **Fix.** `etcd --version` selects the name. Setting only the old one would work up to 3.6, but later sources no longer have such options.
- **Test.** `tests/store/test_etcd_versions.py` checks the variables with a script in place of etcd. The store has run only on etcd 3.4: no build of 3.6 was at hand.
