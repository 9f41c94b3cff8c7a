# A static librdkafka member was fenced though nobody had its instance id

**Found by** an independent test of transactions, in seven runs of seven in which all nodes restarted and the store then had an outage.

**Cause.** The member's session timed out at the client, which forgot its member id. While its application was still in a transaction it sent another Heartbeat, with its instance id and an empty member id. That differed from the id on record, so it got FENCED_INSTANCE_ID, which is fatal.

**Fix.** An empty member id gets UNKNOWN_MEMBER_ID, and the member joins again. `TestAStaticMemberThatHasForgottenItsIDIsNotFenced` fails without that. The case that found it ran once more, and was exact.
