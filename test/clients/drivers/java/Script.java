import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** One handle of a script for Apache Kafka's Java client. The lines are in test/clients/README.md. */
public final class Script {
    private static final Duration POLL = Duration.ofMillis(100);

    private final int handle;
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final Properties producerSettings = new Properties();
    private final Properties consumerSettings = new Properties();
    private final AtomicReference<Exception> failedAppend = new AtomicReference<>();
    private volatile KafkaProducer<String, String> producer;
    private volatile boolean crashed;
    private KafkaConsumer<String, String> consumer;

    private Script(int handle) {
        this.handle = handle;
    }

    public static void main(String[] args) {
        Map<Integer, Script> handles = new HashMap<>();
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines().forEach(line -> {
            String[] words = line.split("\t");
            Script script = handles.computeIfAbsent(Integer.valueOf(words[0]), Script::new);
            if (words[1].equals("crash")) {
                new Thread(handles.remove(script.handle)::crash).start();
            } else {
                script.thread.execute(() -> script.take(words));
            }
        });
        System.exit(0);
    }

    private void crash() {
        crashed = true;
        if (producer != null) {
            producer.close(Duration.ZERO);
        }
        thread.execute(() -> {
            if (producer != null) {
                producer.close(Duration.ZERO); // it may have been made since
            }
            if (consumer != null) {
                consumer.close();
            }
        });
        thread.shutdown();
    }

    private void take(String[] words) {
        if (words[1].equals("set")) {
            set(words[2], words[3]);
        } else if (words[1].equals("send")) {
            send(words);
        } else if (!crashed) {
            try {
                report("done", "offset", call(words));
            } catch (Exception error) {
                report("done", "error", error + ", caused by " + error.getCause(), "timed_out", error instanceof TimeoutException);
            }
        }
    }

    private void set(String name, String value) {
        if (!name.startsWith("consumer.")) {
            producerSettings.put(name.replaceFirst("^producer\\.", ""), value);
        }
        if (!name.startsWith("producer.")) {
            consumerSettings.put(name.replaceFirst("^consumer\\.", ""), value);
        }
    }

    private void send(String[] words) {
        var event = new ProducerRecord<>(words[2], Integer.valueOf(words[3]), Long.valueOf(words[5]), words[6], words.length > 7 ? words[7] : null);
        event.headers().add("name", words[4].getBytes(StandardCharsets.UTF_8));
        try {
            producer().send(event, (ack, error) -> {
                if (error != null) {
                    failedAppend.compareAndSet(null, error);
                } else {
                    report("ack", "name", words[4], "offset", ack.offset());
                }
            });
        } catch (RuntimeException error) {
            failedAppend.compareAndSet(null, error);
        }
    }

    private long call(String[] words) throws Exception {
        TopicPartition at = words.length > 3 ? new TopicPartition(words[2], Integer.parseInt(words[3])) : null;
        switch (words[1]) {
            case "init" -> producer().initTransactions();
            case "begin" -> {
                failedAppend.set(null);
                producer().beginTransaction();
            }
            case "commit" -> producer().commitTransaction();
            case "abort" -> producer().abortTransaction();
            case "flush" -> {
                producer().flush();
                if (failedAppend.get() != null) {
                    throw failedAppend.get();
                }
            }
            case "offer" -> producer().sendOffsetsToTransaction(Map.of(at, new OffsetAndMetadata(Long.parseLong(words[4]))), consumer().groupMetadata());
            case "committed" -> {
                OffsetAndMetadata committed = consumer().committed(Set.of(at)).get(at);
                return committed == null ? -1 : committed.offset();
            }
            case "read" -> {
                return read(at, Long.parseLong(words[4]));
            }
            default -> throw new IllegalArgumentException(words[1]);
        }
        return 0;
    }

    private long read(TopicPartition at, long from) {
        consumer().assign(List.of(at));
        consumer.seek(at, from);
        for (long end = consumer.endOffsets(List.of(at)).get(at); consumer.position(at) < end && !crashed; ) {
            for (ConsumerRecord<String, String> event : consumer.poll(POLL)) {
                Header[] headers = event.headers().toArray();
                String name = headers.length == 1 && headers[0].key().equals("name") ? new String(headers[0].value(), StandardCharsets.UTF_8) : "";
                report("event", "offset", event.offset(), "name", name, "timestamp", event.timestamp(), "key", event.key(), "value", event.value());
            }
        }
        return consumer.position(at);
    }

    private KafkaProducer<String, String> producer() {
        if (producer == null) {
            producer = new KafkaProducer<>(producerSettings, new StringSerializer(), new StringSerializer());
        }
        return producer;
    }

    private KafkaConsumer<String, String> consumer() {
        if (consumer == null) {
            consumerSettings.putAll(Map.of("isolation.level", "read_committed", "enable.auto.commit", "false", "auto.offset.reset", "none"));
            consumer = new KafkaConsumer<>(consumerSettings, new StringDeserializer(), new StringDeserializer());
        }
        return consumer;
    }

    /** Prints one line of JSON. Fields are names and values in turn. */
    private void report(String kind, Object... fields) {
        StringBuilder line = new StringBuilder("{\"handle\":" + handle + ",\"kind\":\"" + kind + "\"");
        for (int i = 0; i < fields.length; i += 2) {
            Object value = fields[i + 1] instanceof String text ? '"' + text.replaceAll("[\"\\\\\\p{Cntrl}]", "?") + '"' : fields[i + 1];
            line.append(",\"").append(fields[i]).append("\":").append(value);
        }
        System.out.println(line.append('}'));
    }
}
