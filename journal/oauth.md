# Tokens from an OIDC provider

## The problem

A company with one place for identities wants no passwords in each cluster. But the provider is a new thing that can fail, and Kafka's clients give up for good when they are told that a login has failed.
The choices were made by reasoning, and then tested with stock clients.

| question | chosen | the other way, and why not |
|---|---|---|
| Which library? | go-jose for signatures, keys and claims, and a cache of our own. | A whole OIDC client. What was needed of the cache is particular: dropping withdrawn keys, a bound on what strangers can make a node fetch, and telling "wrong" from "cannot say". |
| Does a node wait for the provider? | No. | It would catch a wrong `--oidc-issuer` at once. But an outage there would keep new nodes from taking lanes, and stop clients with passwords or certificates. |
| How long are keys kept in an outage? | For ever, with a metric. | With a limit, the provider's outage becomes the log's. Tokens run out by themselves. |
| What happens at expiry? | The next request closes the connection, as in Kafka. | Closing at that instant, as for a certificate. Clients renew only when they next send, so every idle connection and every long JoinGroup would be cut. |
| What does a renewal replace? | Only the session's expiry. | The session. Requests in flight rely on having one caller from start to answer. |
| How does a login fail? | With Kafka's error, at once. | RFC 7628 sends a challenge first, which a client that expects one round trip does not answer. |
| Are tokens a kind of password? | No, a third way to log in, with an even tag at version 3. | It would need no upgrade. But a node with a stray flag could then open a cluster of tokens to old passwords. HTTP nearly did: it took Basic whenever `--sasl` had anything. |

## Wrong guesses

A token with an unknown key must wait for a reading that begins after it came, or a key published a moment ago would be missed. The first version waited only for that one.
So a login during a node's first reading took 2 s more, although that reading had its key. It now tries again after each.

A renewal went through the code of a first login, which clears the caller on a failure. A fetch in flight then had none. `TestAFetchKeepsItsCallerWhenARenewalBehindItFails` is for that.

## The rules as built

Tokens may have 16 KiB. The provider's addresses must be `https://`, except on loopback. `HTTPS_PROXY` is honoured. Doors need no settings.

A token must have `exp`, and is taken until then by the node's clock. `nbf` and `iat` may be 30 s ahead. A client is told how long its session lasts, and logs in again on the same connection, as the same user (KIP-368).
If it does not, its first request after the expiry closes the connection. Requests that had begun are answered, and a fetch may wait for two minutes.

Each node reads the keys every five minutes, and whenever a token is signed by one that it lacks, though 2 s apart at least. So a new key works at once, and a withdrawn one stops within five minutes. Sessions last until their tokens expire.

While the provider is away, nodes go on with the keys that they have, for any length of time. A node that starts meanwhile has none. It closes the connection of a login that it cannot judge, so that clients try again. It does the same once 2 MiB of tokens are waiting for a new key.
The log says why the keys cannot be read. Alert when `driftlog_oidc_keys_age_seconds` is over 900.
