# franz-go fails appends behind a proxy that hides resets

**This bug is open, as `franz-go-eof-behind-proxy`.** A review of the documents found that it had no entry. Every fault run sets `AlwaysRetryEOF` for it.

**The cause.** franz-go does not retry if a connection ends in good order during its first request. Nodes reset such connections, but a proxy may take one for a dead node, and then close it.

**No node can mend that,** since none has a part in that connection. By its source, franz-go 1.22.5 retries for a minute once any broker has answered it (`shouldRetryImmediateEOF`). We did not run that release behind a proxy.

**The test** is `TestFranzGoOutlivesAProxyThatHidesAReset`, with 1.22.4.
