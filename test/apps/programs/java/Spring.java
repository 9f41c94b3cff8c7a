import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.BatchMessageListener;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.KafkaMessageListenerContainer;
import org.springframework.kafka.transaction.KafkaTransactionManager;

/** Copies payments in a listener's transactions. Every seventh call throws, so that Spring rolls it back and calls again. */
public class Spring {
  public static void main(String[] args) {
    var producers = new DefaultKafkaProducerFactory<>(
        Map.of("bootstrap.servers", args[0]), new StringSerializer(), new StringSerializer());
    producers.setTransactionIdPrefix(args[1] + "-");
    var consumers = new DefaultKafkaConsumerFactory<>(
        Map.of("bootstrap.servers", args[0], "group.id", "app", "isolation.level", "read_committed", "auto.offset.reset", "earliest"),
        new StringDeserializer(), new StringDeserializer());

    var template = new KafkaTemplate<>(producers);
    var calls = new AtomicInteger();
    var listener = new ContainerProperties("payments");
    listener.setKafkaAwareTransactionManager(new KafkaTransactionManager<>(producers));
    listener.setMessageListener((BatchMessageListener<String, String>) payments -> {
      payments.forEach(payment -> template.send("copies", payment.value().split(" ")[1], payment.value()));
      if (calls.incrementAndGet() % 7 == 0) {
        template.flush();
        throw new IllegalStateException("rolled back on purpose");
      }
    });
    new KafkaMessageListenerContainer<>(consumers, listener).start();
  }
}
