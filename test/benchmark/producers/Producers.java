import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;

import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Appends the bench's events with Apache Kafka's Java producer. ../producers.go describes the arguments, the input and the output. */
public final class Producers {
    private record Answer(int ticket, int partition, long offset) {}

    private static final LinkedBlockingQueue<Answer> answers = new LinkedBlockingQueue<>();

    public static void main(String[] args) {
        Map<String, Object> settings = new HashMap<>();
        for (String setting : Arrays.copyOfRange(args, 1, args.length)) {
            settings.put(setting.split("=", 2)[0], setting.split("=", 2)[1]);
        }
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        new Thread(Producers::answer).start();
        Map<String, KafkaProducer<byte[], byte[]>> producers = new HashMap<>();
        try (var input = new DataInputStream(new BufferedInputStream(System.in, 1 << 16))) {
            while (true) {
                int ticket = input.readInt(), idBytes = input.readInt(), keyBytes = input.readInt(), valueBytes = input.readInt();
                var producer = producers.computeIfAbsent(new String(input.readNBytes(idBytes)), id -> {
                    settings.put("client.id", id);
                    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
                });
                producer.send(new ProducerRecord<>(args[0], input.readNBytes(keyBytes), input.readNBytes(valueBytes)),
                    (ack, error) -> answers.add(new Answer(ticket, error == null ? ack.partition() : -1, error == null ? ack.offset() : -1)));
            }
        } catch (IOException benchEnded) {
            Runtime.getRuntime().halt(0);
        }
    }

    private static void answer() {
        try (var output = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)))) {
            while (true) {
                Answer answer = answers.take();
                output.writeInt(answer.ticket);
                output.writeInt(answer.partition);
                output.writeLong(answer.offset);
                if (answers.isEmpty()) {
                    output.flush();
                }
            }
        } catch (IOException | InterruptedException benchEnded) {
            Runtime.getRuntime().halt(0);
        }
    }
}
