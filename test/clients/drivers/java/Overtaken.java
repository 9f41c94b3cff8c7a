import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A member under KIP-848 whose network thread hears of a new leader epoch in the middle of a poll. It takes the brokers and a topic of
 * two partitions, and prints "restart" when it wants a new epoch. Once its input has ended, it prints how many of its 16 events it read, and what poll threw.
 * The client is unchanged. Its threads are only delayed, where it logs and in its deserializer.
 */
public final class Overtaken {
    private static final CountDownLatch heard = new CountDownLatch(1), polling = new CountDownLatch(1);
    private static final CountDownLatch validating = new CountDownLatch(1), polled = new CountDownLatch(1);
    private static final CountDownLatch restarted = new CountDownLatch(1);
    private static volatile boolean restarting;
    private static int deserialized;

    public static void main(String[] args) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka.clients.NetworkClient", "debug");
        System.setErr(new PrintStream(System.err) {
            @Override
            public void println(String line) {
                delayNetworkThread(line);
            }
        });
        Deserializer<String> deserializer = (topic, bytes) -> {
            if (heard.getCount() == 0 && ++deserialized == 5) { // the first event of the second partition
                polling.countDown();
                await(validating);
            }
            return "";
        };
        var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", args[0], "group.id", args[1], "group.protocol", "consumer",
            "auto.offset.reset", "earliest", "max.poll.records", 3, "metadata.recovery.strategy", "none"), deserializer, deserializer);
        var read = new TreeSet<String>();
        var thrown = new ArrayList<String>();
        Runnable poll = () -> {
            try {
                for (var event : consumer.poll(Duration.ofMillis(100))) {
                    read.add(event.partition() + "@" + event.offset());
                }
            } catch (IllegalStateException e) {
                thrown.add(e.getMessage());
            }
        };

        append(args, 1);
        for (consumer.subscribe(List.of(args[1])); read.size() < 2; ) {
            poll.run();
        }
        consumer.pause(consumer.assignment());
        Thread.sleep(2000); // its last fetch ends, so that the next has both partitions
        append(args, 7);
        for (consumer.resume(consumer.assignment()); read.size() == 2; ) {
            poll.run();
        }

        restarting = true;
        System.out.println("restart");
        System.in.read();
        restarted.countDown();
        await(heard);
        poll.run(); // only every other poll of a full buffer has the positions validated
        poll.run();
        polling.countDown();
        polled.countDown();
        while (consumer.assignment().size() < 2 || consumer.assignment().stream().anyMatch(p -> consumer.position(p) < 8)) {
            poll.run();
        }
        System.out.println(read.size() + " " + thrown);
        System.exit(0);
    }

    private static void delayNetworkThread(String line) {
        if (!restarting || Thread.currentThread().getName().equals("main")) {
            return;
        }
        await(restarted);
        if (line.contains("Received METADATA response")) {
            heard.countDown();
            await(polling);
        } else if (heard.getCount() == 0 && line.contains("Sending OFFSET_FOR_LEADER_EPOCH request")) {
            validating.countDown();
            await(polled);
        }
    }

    private static void append(String[] args, int each) {
        try (var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", args[0]), new StringSerializer(), new StringSerializer())) {
            for (int i = 0; i < 2 * each; i++) {
                producer.send(new ProducerRecord<>(args[1], i % 2, null, "payment"));
            }
        }
    }

    /** Gives up in the end, since a client that has no such race may never get there. */
    private static void await(CountDownLatch latch) {
        try {
            latch.await(20, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
