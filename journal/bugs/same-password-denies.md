# same-password-denies

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Setting a user's password again to what it is, as a tool that applies its configuration does, makes nodes deny that user what its ACLs allow.
Stock Java clients with the right password are thrown TopicAuthorizationException, GroupAuthorizationException or TransactionalIdAuthorizationException.
They retry none of these: a send fails, a transactional producer is dead for good, and a Kafka Streams application ends.

**Promises** 67 and 70 (docs/security.md: "Connections are closed once their password is replaced"), 32 and 94.

**Cause:** the new salt makes Session.catchUp (internal/auth/session.go) revoke the session at once, and Session.operations then answers "nothing is allowed".
The connection is closed only later, by conn.CheckDeadlines (internal/kafka/api/conn.go). Until then its requests get *_AUTHORIZATION_FAILED.

**Without the trigger.** CONTROL=1 sets another user's password, and passes. Needs $KAFKA_LIBS and openssl.

**Test.** `make cases RUN=same-password-denies` runs `test/cases/same_password_denies.py`, and expects it to fail.
