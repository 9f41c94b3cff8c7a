# token-with-empty-audience

**Found by** an independent test with real processes.

**How it showed.** A token with "aud": [] and the right client_id is refused as being "for another audience". Ory Hydra writes that for every client that asks for no
audience (ory/hydra issue 3441). --oidc-audience says that a token which "names none" may have one of them as its client_id.

**Promise** 323, and node --help.

**Cause:** internal/oidc/verifier.go, judge, looks at client_id only if aud is missing or null, and not if the list is empty.

**Fix.** An empty list names no audience, as a missing one does, so the token's `client_id` counts.

**Test.** The table of audiences in `internal/oidc/providers_test.go`, which had pinned the refusal, against the flag's own help. It now also has an empty list with another client.

**Cost.** None.
