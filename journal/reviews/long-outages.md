# An independent review: resuming after an outage, and the quota for refused packs

## Found

- **A live group member could be dropped 4 s after an outage,** if a newcomer had its address and `client.id`. That change was [taken out](../bugs/slow-to-resume.md), and the wait that it was for is a known issue.
- Nodes that are slow or stuck count against the quota for refused packs, so even a single refused node may stay. The known issue now says so.

## Not found

These are from reading.

- The quota does not flap. A node comes back only for those with lower ids, and leaves only while all others together are under the quota. With nodes too old to send signs, none leaves.
- Once a lost node is listed it stays so, also after its absence is forgotten. The living nodes are listed as before.

## Not proved

A store whose round trips take half a second is found silent over 2 s late. One cut should then look like two steps, and the lost nodes be listed after five minutes (`marooned-in-steps`).

## The tests

No existing test was changed. The expected failures for `marooned-in-steps`, `frozen-with-the-store`, `many-without-packs` and `forgotten-id` each have a plain bound beside their one symptom.
That of a KafkaJS consumer at a frozen coordinator excused any stall, a broken cluster too. A new consumer must now read the rest.
