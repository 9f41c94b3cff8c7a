# Keys and tokens that real providers write were refused

**Found by** an independent comparison with Kafka 4.4, which takes them all.

**Keys.** The library refuses a whole key for a certificate with a negative serial, a padded or hexadecimal `x5t`, or a padded `n`, and we dropped it with no word.
Now only the members that a signature is checked with reach the library, with their base64 put in order. The certificate adds nothing to a key that came over the provider's own TLS. A key that still cannot be read is logged with its id.

**Tokens with no `aud`.** Some providers name only the `client_id` in a machine's token. Such a token now passes if `--oidc-audience` has that id. A token that has an `aud` goes by that alone, so one that our client got for another service stays out.
We did not make the flag optional, as Kafka's is: a node would then take every token that its provider has issued for anything.

**`iat`.** A token that was issued over 30 s ahead of the node's clock was refused. That claim says nothing of validity, and is now ignored. `nbf` and `exp` are checked as before.

**The tests.** Those of `internal/oidc/providers_test.go`. The row for `iat` in `TestEachClaimIsChecked` now expects a login.
