# H10: a seek by time in thousands of partitions was never answered whole

**How it showed.** On a healthy cluster, each request for 5,120 seeks was answered for about 2,600. Java and franz-go ask again for the rest.
librdkafka fails the call, and can only ask for all of them again.

**The cause.** Seeks read their packs 128 at a time, and every request had 3.5 s, however many it had.

**The fix.** A request gets 3 ms more for each seek, up to 9 s. Beyond 10 s franz-go would hang up, and lose the partial answers by which it now gets on.

**The test.** `TestManySeeksByTimeGetLongerThanOneDoes`.

**The cost.** Without the store, such a request is refused after up to 9 s. One node still answers only about 6,000 seeks a request, which [limits.md](../../docs/limits.md) says.
