import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Copies payments in a consume-transform-produce loop. It aborts every seventh transaction, and does that work again. */
public class Loop {
  public static void main(String[] args) {
    KafkaProducer<String, String> producer = new KafkaProducer<>(
        Map.of("bootstrap.servers", args[0], "transactional.id", args[1]), new StringSerializer(), new StringSerializer());
    insist(producer::initTransactions);
    KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
        Map.of("bootstrap.servers", args[0], "group.id", "app", "isolation.level", "read_committed",
            "enable.auto.commit", false, "auto.offset.reset", "earliest"),
        new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of("payments"));

    for (int transactions = 0; ; ) {
      ConsumerRecords<String, String> payments = consumer.poll(Duration.ofSeconds(1));
      if (payments.isEmpty()) {
        continue;
      }
      producer.beginTransaction();
      try {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        for (ConsumerRecord<String, String> payment : payments) {
          producer.send(new ProducerRecord<>("copies", payment.value().split(" ")[1], payment.value()));
          offsets.put(new TopicPartition(payment.topic(), payment.partition()), new OffsetAndMetadata(payment.offset() + 1));
        }
        insist(() -> producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata()));
        if (++transactions % 7 != 0) {
          insist(producer::commitTransaction);
          continue;
        }
      } catch (KafkaException e) {
        System.err.println("must abort: " + e);
      }
      insist(producer::abortTransaction); // throws if the error was fatal
      payments.partitions().forEach(partition -> consumer.seek(partition, payments.records(partition).get(0).offset()));
    }
  }

  /** After a timeout, the producer allows nothing but the same call again. */
  static void insist(Runnable call) {
    while (true) {
      try {
        call.run();
        return;
      } catch (TimeoutException e) {
        System.err.println("trying again: " + e);
      }
    }
  }
}
