# Clients of earlier releases passed a gate that fails

- **Found by** running the installed clients of four earlier commits against this server, with six edits in three formats.
- **How it showed.** Exit code 0, where this release's client exits with 3:

  | Client | Case |
  |---|---|
  | 200e1448 (0.2.0) | Deleted work or a new trusted external, in JUnit, also under a policy. SARIF and HTML take the same path |
  | 771f902, 34d13c1 | Any weakening under a policy, with `--allow-weakened` |
  | 34d13c1 | Any weakening against an invalid base |

- **Cause.** These clients compare excerpts by their own rules. The server repeats the comparison for an outdated client, but it took only the first two forms of `User-Agent` for that, and it ignored the policy.
- **Fix.** Each `User-Agent` of retrycheck but the server's own is outdated. The repeated comparison is now the one that the server renders for text, so it has the policy, and runs in a renderer and not in the server's process.
  Under a policy, an unapproved weakening is added as an unknown, which no option excuses. The first clients get `outdated_client` for an invalid base.
  Under a policy, the server also fails a submission that is rendered without a base. An earlier client asks for that with an empty `--base`, and so does `report --no-base`.
- **Rejected.** Refusing every earlier client, which would stop jobs that follow the documents of 0.2.0. The package's version as the agent: `submit` would have to load the package metadata at each start.
- **What remains.** A client that compares with a JSON file tells the server nothing of its base, so no server can correct it.
- **Cost.** One more comparison for an earlier client's JUnit, SARIF or HTML. Its `--select` with a weakening is refused in those formats.
- **Tests.** `tests/report/test_outdated_clients.py`, and `test_excerpt_of_an_earlier_client_fails_until_the_policy_is_met`.
