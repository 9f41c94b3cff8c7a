# A commit's metadata that was not UTF-8 failed Python clients

**Found by** an independent test of bad input.

**How it showed.** After one such commit, Python clients failed when they asked for that group's offsets.

**The cause.** Nodes keep metadata as bytes. Kafka decodes it, and so only ever sends UTF-8.

**The fix.** confluent-kafka-python, kafka-python and clients that give no name, such as aiokafka, get U+FFFD for those bytes. The stored commit is unchanged.

Replacing them for everyone would break Go and C programs that keep bytes there today. Refusing the commit would stop franz-go members whose client id is not text, since franz-go commits its member id.

**The cost.** kafka-go gives no name either, so it gets what Kafka would give it, and not its own bytes.

**The test.** `TestMetadataThatIsNotTextIsReplacedOnlyForClientsThatWouldFailOnIt`.
