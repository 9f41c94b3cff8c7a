# A name that was not UTF-8 crashed other clients' listings

**Who found it.** An independent test of limits and bad input.

**How it showed.** After one commit to the group `caf\xe9`, confluent-kafka's `list_consumer_groups` died with SIGSEGV, and kafka-python could not decode the list.

**The cause.** Nodes pass names on as bytes. Kafka decodes them, and so only ever sends UTF-8.

**The fix.** Listings and descriptions of groups, transactions, users and ACLs have `?` for such bytes, as `/metrics` does. The owner of the name goes on as before.

Refusing such names was considered. It would stop groups that work today, and leave the stored ones in the lists. Cleaning every reply would change member ids, and commits' metadata, that a client needs back as they were.

**The test.** `TestNamesThatAreNotUTF8WorkAndAreListedAsText` failed for all five names before.

**The cost.** To describe or delete such a group takes its true bytes, and not the name that is listed.
