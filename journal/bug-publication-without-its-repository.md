# A publication from outside its repository restored an earlier commit

- **Found by** an independent test of the clients.
- **How it showed.** `publish repo/models --label commit=SHA`, run from the parent directory, exited with 0 for an earlier commit, and replaced the confirmed head. So did the documented job if git refused the checkout.
- **Cause.** The client ran git in the working directory, and took every error for "no repository". It then sent only the label, and the server accepted a label that it had not seen.
- **Fix.** The client runs git in the repository that holds the model. A label is also looked up in the enclosing repositories and in the working directory, and a superproject keeps deciding for its submodule.
  If there is a `.git` that git cannot read, `publish` exits with 2. The server refuses a new label without a history if the last ordered publication had one, since it cannot order the two.
- **Rejected.** Passing `safe.directory` to git: that check keeps another user's configuration from running programs, and is not ours to turn off.
  Refusing every publication without a commit: [the reasons](bug-replaced-files-without-a-commit.md) still hold.
- **Cost.** One more git command. A job with a label but without git, or in a checkout that git refuses, now fails until that is repaired or it gives `--allow-older`.
- **Tests.** The three `test_publication_*` tests at the end of `tests/report/test_ci_jobs.py`, and `test_label_alone_does_not_replace_a_commit_with_a_history`.
