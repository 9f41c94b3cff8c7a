# Two ordinary requests that groups refused

An independent review found both by sending the same requests to Apache Kafka.

**An operator could not remove a member of a KIP-848 group,** and so could not reset or delete the group. We had taken LeaveGroup for part of the classic protocol, since members
of the newer one leave by a heartbeat. But admin clients send it to either. Both kinds of membership now serve it, and find the member in the same way. A static member that is away can be removed too.
The test is `TestAnOperatorRemovesAMemberOfTheConsumerProtocol`.

**A commit's metadata was limited to 4,096 bytes,** where Kafka counts the length of a Java string. Counting code points would have taken twice as many emoji as Kafka does, so the count is of UTF-16 units.
It covers OffsetCommit and TxnOffsetCommit. Metadata can now take 12 KiB, which is charged to the shard in bytes as before, and earlier builds load it.
The test is `TestACommitsMetadataIsLimitedInCharactersAsKafkaCountsThem`.

We know of no other limit of Kafka's that this applies to. Topic names are ASCII. The 1,024 bytes for the names of groups, members, transactional ids and users are our own limit.
