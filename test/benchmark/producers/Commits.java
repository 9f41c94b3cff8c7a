import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Times the commits of members that commit after each poll, as Spring's listeners do. The arguments are described in ./run. */
public final class Commits {
    private static final int EVENT_BYTES = 1000;
    private static final long SECOND = 1_000_000_000L, WARMUP = 15 * SECOND, WINDOW = 20 * SECOND;
    private static final long start = System.nanoTime();
    private static final List<Long> commits = Collections.synchronizedList(new ArrayList<>());
    private static final List<Long> acks = Collections.synchronizedList(new ArrayList<>());
    private static final AtomicLong read = new AtomicLong();

    public static void main(String[] args) {
        Properties settings = new Properties();
        settings.put("bootstrap.servers", args[0]);
        var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        settings.put("group.id", "listeners");
        settings.put("enable.auto.commit", "false");
        for (String setting : Arrays.copyOfRange(args, 4, args.length)) {
            settings.put(setting.split("=")[0], setting.split("=")[1]);
        }
        for (int i = 0; i < Integer.parseInt(args[2]); i++) {
            new Thread(() -> listen(settings, args[1])).start();
        }
        byte[] value = new byte[EVENT_BYTES];
        for (long n = 0, due = start; due < start + WARMUP + WINDOW; due = start + ++n * SECOND / Long.parseLong(args[3])) {
            LockSupport.parkNanos(due - System.nanoTime());
            long sent = System.nanoTime();
            producer.send(new ProducerRecord<>(args[1], Long.toString(n).getBytes(), value), (ack, error) -> note(acks, sent));
        }
        System.out.printf("%d events/s read, %d commits/s: %s; acks: %s%n",
            read.get() * SECOND / WINDOW, commits.size() * SECOND / WINDOW, percentiles(commits), percentiles(acks));
        Runtime.getRuntime().halt(0);
    }

    private static void listen(Properties settings, String topic) {
        var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.subscribe(List.of(topic));
        while (true) {
            int events = consumer.poll(Duration.ofSeconds(1)).count();
            long began = System.nanoTime();
            try {
                if (events > 0) {
                    consumer.commitSync();
                    read.addAndGet(note(commits, began) ? events : 0);
                }
            } catch (KafkaException rebalancing) {
                rebalancing.printStackTrace();
            }
        }
    }

    private static boolean note(List<Long> times, long began) {
        return began >= start + WARMUP && times.add(System.nanoTime() - began);
    }

    private static String percentiles(List<Long> times) {
        List<Long> sorted = new ArrayList<>(times);
        Collections.sort(sorted);
        return String.format("p50 %.0f ms, p99 %.0f ms", sorted.get(sorted.size() / 2) / 1e6, sorted.get(sorted.size() * 99 / 100) / 1e6);
    }
}
