# held-request-meets-new-topic

**Open.** A fix by a memory of changes [was tried, and taken out](delayed-deletion.md).

**Found by** an independent test with real processes.

**How it showed.** Two nodes. The network holds an admin request, its client gives up, and goes on through the other node. Then the request lands.
1. retention.ms=1000, to empty a topic. The operator deletes the topic instead, and makes it again with 14 days. The held setting lands on the new topic.
2. DeleteTopics, from a script that drops a topic if it exists. It is repeated until it is answered (no such topic), and the topic is made and filled. The held deletion takes it.
3. CreateAcls. The operator deletes the ACL, to be sure (none matches). The held grant lands.

**Cause:** a request is bound to the catalog as it was on arrival (internal/catalog/intent.go), and a client that does not repeat its requests cannot be asked to prove that one is new.

**Without the trigger.** CONTROL=1 drops the held requests.

**Test.** `make cases RUN=held-request-meets-new-topic` runs `test/cases/held_request_meets_new_topic.py`, and expects it to fail.
