import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Times many of Apache Kafka's Java producers in one process. The arguments are described in ./run. */
public final class Producers {
    private static final int KEYS = 1_000_000, EVENT_BYTES = 1000;
    private static final double ZIPF_EXPONENT = 0.99;
    private static final long SECOND = 1_000_000_000L, WARMUP = 15 * SECOND, WINDOW = 20 * SECOND, DRAIN = 5 * SECOND;

    public static void main(String[] args) throws InterruptedException {
        Properties settings = new Properties();
        settings.put("bootstrap.servers", args[0]);
        for (String setting : Arrays.copyOfRange(args, 4, args.length)) {
            settings.put(setting.split("=")[0], setting.split("=")[1]);
        }
        List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
        for (int i = 0; i < Integer.parseInt(args[2]); i++) {
            producers.add(new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()));
        }
        producers.forEach(producer -> producer.partitionsFor(args[1]));
        report(load(producers, args[1], Double.parseDouble(args[3])));
        Runtime.getRuntime().halt(0);
    }

    /** Returns how long after it was due each event of the window was acknowledged. */
    private static long[] load(List<KafkaProducer<byte[], byte[]>> producers, String topic, double rate) throws InterruptedException {
        double[] weights = zipfWeights();
        Random random = new Random();
        byte[] value = new byte[EVENT_BYTES];
        random.nextBytes(value);
        AtomicLongArray latencies = new AtomicLongArray((int) (2 * rate * WINDOW / SECOND));
        int measured = 0;
        long start = System.nanoTime();
        for (long at = 0; at < WARMUP + WINDOW; at += (long) (random.nextExponential() * SECOND / rate)) {
            long due = start + at;
            LockSupport.parkNanos(due - System.nanoTime());
            int index = at < WARMUP ? latencies.length() - 1 : measured++;
            latencies.set(index, Long.MAX_VALUE);
            int key = Math.abs(Arrays.binarySearch(weights, random.nextDouble(weights[KEYS - 1])) + 1);
            var event = new ProducerRecord<>(topic, Integer.toString(key).getBytes(), value);
            producers.get(random.nextInt(producers.size())).send(event, (ack, error) -> {
                if (error == null) {
                    latencies.set(index, System.nanoTime() - due);
                }
            });
        }
        Thread.sleep(DRAIN * 1000 / SECOND);
        long[] result = new long[measured];
        Arrays.setAll(result, latencies::get);
        return result;
    }

    private static double[] zipfWeights() {
        double[] weights = new double[KEYS];
        Arrays.setAll(weights, rank -> Math.pow(rank + 1, -ZIPF_EXPONENT));
        Arrays.parallelPrefix(weights, Double::sum);
        return weights;
    }

    private static void report(long[] latencies) {
        Arrays.sort(latencies);
        long unanswered = Arrays.stream(latencies).filter(latency -> latency == Long.MAX_VALUE).count();
        System.out.printf("%d events/s, ack p50 %.0f ms, p99 %.0f ms, %d failed or unanswered%n", latencies.length * SECOND / WINDOW,
            millis(latencies[latencies.length / 2]), millis(latencies[latencies.length * 99 / 100]), unanswered);
    }

    private static double millis(long nanos) {
        return nanos == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : nanos / 1e6;
    }
}
