import java.time.Duration;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;

/** Copies payments, and totals them by merchant in two RocksDB stores: for all time, and in windows. */
public class Streams {
  public static void main(String[] args) {
    Properties settings = new Properties();
    settings.put("bootstrap.servers", args[0]);
    settings.put("application.id", "app");
    settings.put("state.dir", args[2]);
    settings.put("processing.guarantee", "exactly_once_v2");
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);

    StreamsBuilder builder = new StreamsBuilder();
    KStream<String, String> payments =
        builder.<String, String>stream("payments").selectKey((card, payment) -> payment.split(" ")[1]);
    payments.to("copies");
    KGroupedStream<String, String> byMerchant = payments.repartition().groupByKey();
    byMerchant.aggregate(() -> "0 0", Streams::add, Materialized.as("totals")).toStream().to("totals");
    byMerchant
        .windowedBy(TimeWindows.ofSizeAndGrace(Duration.ofSeconds(30), Duration.ofHours(1)))
        .aggregate(() -> "0 0", Streams::add, Materialized.as("windows"))
        .toStream((window, total) -> window.key() + "@" + window.window().start())
        .to("windows");

    KafkaStreams streams = new KafkaStreams(builder.build(), settings);
    streams.setStateListener((now, before) -> {
      if (now == KafkaStreams.State.ERROR) {
        System.exit(1);
      }
    });
    streams.start();
  }

  static String add(String merchant, String payment, String total) {
    String[] countAndSum = total.split(" ");
    long amount = Long.parseLong(payment.split(" ")[2]);
    return (Long.parseLong(countAndSum[0]) + 1) + " " + (Long.parseLong(countAndSum[1]) + amount);
  }
}
