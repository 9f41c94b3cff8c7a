# An independent review of `refused-twice`, and of the answer for a deleted topic

**The proof** that [no server can fix it](../bugs/c-franz-go-refused-twice.md#why-no-server-can-fix-the-rest) agrees with the source of franz-go 1.22.4. After a refused lookup `retryable.Request` makes one more, and any failure of that one returns the first error.
It covers deaths. It does not cover several orderly stops at once, and says so.

| change to the fault run | verdict |
|---|---|
| `refused-twice` is expected | It was *weaker* in one case, and is mended. One orderly stop passed if the second lookup met an idle connection to a node that had ended long before. But [a stop must see its members off](../bugs/n5-stopped-coordinator.md). That fails a run again, unless another node has just gone too. |
| `refused-at-an-alias` is expected | As strict. It needs both ids, a kill, and a silence within 14 s. |
| They cover "churn drops no live member" | As strict. Each lost session needs its own dials, and a forgotten member or a new member id still fails. |
| A wait on a frozen node may end early | As strict. The lookup is recorded at a node that stayed frozen, and the full wait there was expected already. |
| Dials and lookups are recorded | Members get the same errors and connections. We found no race, and no way to panic. |

The faults, complaint and assignments of the run that failed were replayed with its two dials added, since it had recorded none. They are expected for each pair of its dead nodes, and fail if a running node fails the second dial or there is none.
That those were its dials is inferred: it gave up too soon for a timeout, and lost no lookup.

**The trial's three other sessions** showed no new fault of a node's.

- Two took over 10 s to join anew. franz-go queues an automatic commit at each tick while its coordinator is away, and joins only when all are answered. One member sent 20 in a row, at about 0.2 s each on that starved machine, and was assigned 0.6 s after the last. The other's queue was held up again by a second fault.
- One gave up 4 s after the death. It was refused after 2.5 s, and its seed then led two dials in a row to frozen nodes, at 0.75 s each.

Either can still fail a run by chance. Neither limit was changed.

**INVALID_TOPIC_EXCEPTION for a deleted topic.** By the code, we found no way for it to be untrue or to tear a transaction.

- It follows a read of the catalog that began after the request came, or a deletion that the node has just seen. If the read fails, the answer is retriable. An earlier attempt can be stored only in the topic that has gone.
- If the topic is made again, a batch that was in flight behind the refused one has a sequence above 0. The new partition takes that only if it is sent twice, and the client has given it up.
- The application gets an error for each such event, as it did after its retries.

Its test became a plain failure, which is stricter, and passed 75 times in 75 with the race detector.

## An independent review of that mending

**Stricter.** It only adds a condition to one case, and what fails the condition meets `!death.killed` next, so no other excuse takes it up. Its two near misses fail without it.
`anotherJustWent` takes any other node's fault, and not only one of the node that had the second lookup. That is wider than it need be, and no wider than before.
What this page says of the three slow sessions agrees with the trial's history. The member with 20 commits had also waited 7.7 s before the first could leave. The answer for a deleted topic was not reviewed again.
