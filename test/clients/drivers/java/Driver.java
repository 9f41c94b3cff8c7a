import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;

import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Drives Apache Kafka's Java client, 2.0 or later. The contract is in test/clients/README.md. */
public final class Driver {
    private static final BufferedReader INPUT = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    /** It writes only whole lines, and no more at once than a pipe takes whole, so a kill tears none. */
    private static final PrintStream OUTPUT = new PrintStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 4096));
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Bookmarks BOOKMARKS = new Bookmarks();

    public static void main(String[] args) throws IOException {
        Properties settings = new Properties();
        settings.put("bootstrap.servers", args[1]);
        for (String setting : Arrays.copyOfRange(args, 3, args.length)) {
            String[] pair = setting.split("=", 2);
            settings.put(pair[0], pair[1]);
        }
        if (args[0].equals("produce")) {
            produce(args[2], settings);
        } else {
            consume(args[2], settings);
        }
    }

    private static void produce(String topic, Properties settings) throws IOException {
        settings.putIfAbsent("enable.idempotence", "true");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            boolean transactional = settings.containsKey("transactional.id");
            if (transactional) {
                producer.initTransactions();
                producer.beginTransaction();
            }
            for (String line; (line = INPUT.readLine()) != null; ) {
                String[] event = line.split(" ", 2);
                if (transactional && event[0].equals("end")) {
                    producer.flush();
                    if (event[1].equals("commit")) {
                        producer.commitTransaction();
                    } else {
                        producer.abortTransaction();
                    }
                    producer.beginTransaction();
                    continue;
                }
                producer.send(new ProducerRecord<>(topic, event[0], event[1]), (ack, error) -> {
                    if (error != null) {
                        report("error", "key", event[0], "error", error.toString());
                    } else {
                        report("ack", "key", event[0], "partition", ack.partition(), "offset", ack.offset());
                    }
                });
            }
        }
    }

    private static void consume(String topic, Properties settings) {
        boolean seeksBack = "true".equals(settings.remove("seek.back"));
        settings.putIfAbsent("auto.offset.reset", "earliest");
        settings.put("interceptor.classes", CommitReporter.class.getName());
        Thread inputOpen = new Thread(() -> INPUT.lines().forEach(line -> { }));
        inputOpen.setDaemon(true);
        inputOpen.start();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            subscribe(consumer, topic);
            while (inputOpen.isAlive()) {
                poll(consumer, seeksBack);
            }
        }
    }

    /** A caret marks a pattern for the coordinator to match. Old releases have no class for that. */
    private static void subscribe(KafkaConsumer<String, String> consumer, String topic) {
        if (!topic.startsWith("^")) {
            consumer.subscribe(List.of(topic), new AssignmentReporter());
            return;
        }
        try {
            Class<?> pattern = Class.forName("org.apache.kafka.clients.consumer.SubscriptionPattern");
            KafkaConsumer.class.getMethod("subscribe", pattern, ConsumerRebalanceListener.class)
                .invoke(consumer, pattern.getConstructor(String.class).newInstance(topic), new AssignmentReporter());
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException(error);
        }
    }

    private static void poll(KafkaConsumer<String, String> consumer, boolean seeksBack) {
        try {
            for (ConsumerRecord<String, String> event : consumer.poll(POLL)) {
                write("event", "key", event.key(), "value", event.value(), "partition", event.partition(), "offset", event.offset());
                BOOKMARKS.handled(event);
            }
            OUTPUT.flush();
        } catch (KafkaException error) {
            report("error", "error", error.toString());
            throw error;
        } catch (IllegalStateException error) {
            if (!seeksBack || !Bookmarks.wasOvertaken(error)) {
                throw error;
            }
            report("error", "error", error.toString());
            BOOKMARKS.seekBack(consumer);
        }
    }

    private static final class AssignmentReporter implements ConsumerRebalanceListener {
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            reportPartitions("assigned", partitions);
        }

        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            BOOKMARKS.forget(partitions);
            reportPartitions("revoked", partitions);
        }

        private static void reportPartitions(String kind, Collection<TopicPartition> partitions) {
            report(kind, "partitions", partitions.stream().map(TopicPartition::partition).collect(Collectors.toList()));
        }
    }

    /** An interceptor is the only way to hear of automatic commits. */
    public static final class CommitReporter implements ConsumerInterceptor<String, String> {
        public void onCommit(Map<TopicPartition, OffsetAndMetadata> commits) {
            commits.forEach((at, commit) -> report("commit", "partition", at.partition(), "offset", commit.offset()));
        }

        public ConsumerRecords<String, String> onConsume(ConsumerRecords<String, String> events) {
            return events;
        }

        public void configure(Map<String, ?> settings) { }

        public void close() { }
    }

    private static void report(String kind, Object... fields) {
        write(kind, fields);
        OUTPUT.flush();
    }

    /** Adds one line of JSON. Fields are names and values in turn. */
    private static void write(String kind, Object... fields) {
        StringBuilder line = new StringBuilder("{\"kind\":\"" + kind + "\",\"unix_ms\":" + System.currentTimeMillis());
        for (int i = 0; i < fields.length; i += 2) {
            line.append(",\"").append(fields[i]).append("\":");
            line.append(fields[i + 1] instanceof String text ? quote(text) : fields[i + 1]);
        }
        byte[] bytes = line.append("}\n").toString().getBytes(StandardCharsets.UTF_8);
        OUTPUT.write(bytes, 0, bytes.length);
    }

    private static String quote(String text) {
        StringBuilder quoted = new StringBuilder(text.length() + 16).append('"');
        for (char c : text.toCharArray()) {
            if (c == '"' || c == '\\') {
                quoted.append('\\').append(c);
            } else if (c < ' ') {
                quoted.append(String.format("\\u%04x", (int) c));
            } else {
                quoted.append(c);
            }
        }
        return quoted.append('"').toString();
    }
}
