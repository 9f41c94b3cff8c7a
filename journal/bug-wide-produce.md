# A Produce request of over 32,768 topics and partitions is never answered

The node closes its connection, and the client sends the same request again. Java's and librdkafka's requests are too small for that by default. franz-go can get there if it has events for that many partitions at one node.

This is open, and no fix has been tried. The limit bounds a request's memory, at 256 bytes an entry. A fix would store the first entries and refuse the rest straight from the request's bytes, without keeping them,
both in `decode` and in the abridger. `TestAProduceOfVeryManyPartitionsIsAnswered` is expected to fail.
