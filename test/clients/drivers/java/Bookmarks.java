import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Does what the known issue java-poll-overtaken tells an application to do. It needs a group that starts at the earliest offset. */
final class Bookmarks {
    private final Map<TopicPartition, Long> next = new HashMap<>();

    static boolean wasOvertaken(IllegalStateException error) {
        return "Cannot set a new position without a valid current position".equals(error.getMessage());
    }

    void handled(ConsumerRecord<?, ?> event) {
        next.put(new TopicPartition(event.topic(), event.partition()), event.offset() + 1);
    }

    void forget(Collection<TopicPartition> partitions) {
        next.keySet().removeAll(partitions);
    }

    /** The partitions that have bookmarks go first, since waiting for a commit lets the client make one. */
    @SuppressWarnings("unchecked")
    void seekBack(Consumer<?, ?> consumer) {
        next.forEach(consumer::seek);
        for (TopicPartition partition : consumer.assignment()) {
            if (next.containsKey(partition)) {
                continue;
            }
            OffsetAndMetadata commit;
            try { // no one form of this method is in every release
                var committed = Consumer.class.getMethod("committed", Set.class);
                commit = ((Map<TopicPartition, OffsetAndMetadata>) committed.invoke(consumer, Set.of(partition))).get(partition);
            } catch (ReflectiveOperationException error) {
                throw new IllegalStateException(error);
            }
            if (commit == null) {
                consumer.seekToBeginning(List.of(partition));
            } else {
                consumer.seek(partition, commit.offset());
            }
        }
    }
}
