# token-with-empty-audience

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A token with "aud": [] and the right client_id is refused as being "for another audience". Ory Hydra writes that for every client that asks for no
audience (ory/hydra issue 3441). --oidc-audience says that a token which "names none" may have one of them as its client_id.

**Promise** 323, and node --help.

**Cause:** internal/oidc/verifier.go, judge, looks at client_id only if aud is missing or null, and not if the list is empty.

**Without the trigger.** CONTROL=1 leaves aud out, and passes. Needs cryptography.

**Test.** `make cases RUN=token-with-empty-audience` runs `test/cases/token_with_empty_audience.py`, and expects it to fail.
