# Behind doors, librdkafka's close() skipped events again

**This is fixed,** before doors were released. It lost nothing from the log, but a group skipped events.

**How it showed.** An independent test put two doors behind one name, as the Helm chart does. Sixteen consumers each took 3 of a transactional topic's 20 events and closed. Eleven committed past the other 17.

**The cause.** [Markers are held](close-skips.md) for a fetch until the member with its `client.id` and address has committed. That address was the connection's, which for a door that is not in
`--door-trusted` is the door's own. A member that joined through one door and fetched through the other was taken for a reader in no group. Doors and held markers were written apart, and merged with no conflict.

## The fix

A connection now has two addresses. `Socket.Host` is the trusted one, for ACLs, the limit on logins and the audit log. `Conn.Machine` is whatever the door says, and only matches one client's connections with each other.

We read every use of an address in package kafka:

| use | behind two doors | now |
|---|---|---|
| held markers | events skipped | `Machine` |
| which member is waiting for offsets ([revoked-while-asking](l13-revoked-while-asking.md)) | the coordinator did not know it | `Machine` |
| waking a stuck transactional producer | only through the door at which it got stuck | `Machine` |
| the key for order, greetings and maps | already the door's word | unchanged |
| the [roll call](named-while-cut.md) | a door's machine answered for direct clients | leaves doors out |
| ACLs, logins, the audit log, warnings | the door's address | unchanged |

DescribeGroups therefore shows the address that an untrusted door gave. Whoever can reach `--door-listen` and may join a group can show any, and so have a namesake's markers held, for 30 s after its own last commit.
To store a second address with each member would have changed a record that earlier builds read.

## A consumer with assign()

That reading found a second way, which needs only one door. A shard knew such a consumer only if it was connected to the shard's owner. A direct client nearly always is, but a door leads it to any node of the crew.
Now the node that has the connection tells the shard at once, every 2 s, and when the connection ends ([loners.go](../../internal/coordinator/group/loners.go)). A shard forgets one after 15 s of silence.
The owner takes the same way, so there is one mechanism, and a new owner learns of each within 2 s. An owner of an earlier build refuses the request, and knows only its own.

To send a door's coordinator connections to the owner would not have done: a virtual broker's port serves its fetches too.

**Tests.** `TestAClientIsOneThroughAnyDoorAndItsRightsAreThoseOfTheDoorsAddress`, `TestLibrdkafkaThatIsNoMemberHasItsMarkerHeldAtWhicheverNodeItAskedForItsCommits`,
and with the real client `TestLibrdkafkaCommitsNothingUnreadWhenItClosesBehindTwoDoors`. `-two-doors` runs all of test/clients that way.

## The suite through two doors

One run on four loaded cores had ten minutes, in which some 250 tests and subtests passed. It left out gaps, codecs, racks, tokens, quotas and churn, and did not get to most of the deaths of nodes. None lost, repeated or skipped an event.

| what failed | why |
|---|---|
| Four tests with a proxy of their own before a node. | Doors go past it. They now stay `directly`. |
| Seven that expect nodes' own ids, addresses, replicas, nudges or wide maps, or that one node gets the client. | The same. |
| A rolling restart failed two events of a librdkafka with `retries=0`, in one shape of two. | They came as a stopping node ended the connection. That fits a request which crosses the end, for which nothing is promised, and [a later look](../quicker-doors.md#two-loose-ends) found no cure. The test is unchanged. |

## What is left

The doors must all see a client at one address, as nodes must see a direct one. A balancer that gives its connections several source addresses breaks that, and is part of `close-skips`.
