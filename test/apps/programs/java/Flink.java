import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.KafkaSinkBuilder;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Copies payments and totals them by merchant, in a Flink cluster of one process. It starts from the newest checkpoint
 * beside its state folder. Its two sinks name their transactions in Flink's two ways, which abort old ones differently.
 */
public class Flink {
  public static void main(String[] args) throws Exception {
    Path checkpoints = Files.createDirectories(Path.of(args[2]).resolveSibling("checkpoints"));
    Configuration settings = new Configuration();
    settings.setString("io.tmp.dirs", args[2]);
    settings.setString("execution.checkpointing.interval", "1s");
    settings.setString("execution.checkpointing.dir", checkpoints.toUri().toString());
    settings.setString("execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
    newest(checkpoints).ifPresent(path -> settings.setString("execution.state-recovery.path", path.toString()));
    StreamExecutionEnvironment env = StreamExecutionEnvironment.createLocalEnvironment(2, settings);

    KafkaSource<String> source = KafkaSource.<String>builder()
        .setBootstrapServers(args[0]).setTopics("payments").setGroupId("app")
        .setValueOnlyDeserializer(new SimpleStringSchema()).build();
    DataStream<String> payments = env.fromSource(source, WatermarkStrategy.noWatermarks(), "payments");

    payments.map(payment -> payment.split(" ")[1] + "=" + payment).sinkTo(exactlyOnce(args[0], "copies").build());
    payments
        .map(payment -> Tuple3.of(payment.split(" ")[1], 1L, Long.parseLong(payment.split(" ")[2])))
        .returns(Types.TUPLE(Types.STRING, Types.LONG, Types.LONG))
        .keyBy(total -> total.f0)
        .reduce((a, b) -> Tuple3.of(a.f0, a.f1 + b.f1, a.f2 + b.f2))
        .map(total -> total.f0 + "=" + total.f1 + " " + total.f2)
        .sinkTo(exactlyOnce(args[0], "totals").setTransactionNamingStrategy(TransactionNamingStrategy.POOLING).build());
    env.execute();
  }

  /** Takes "KEY=VALUE". */
  static KafkaSinkBuilder<String> exactlyOnce(String brokers, String topic) {
    return KafkaSink.<String>builder()
        .setBootstrapServers(brokers).setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE).setTransactionalIdPrefix(topic)
        .setRecordSerializer(KafkaRecordSerializationSchema.<String>builder()
            .setTopic(topic).setKeySerializationSchema(new Half(0)).setValueSerializationSchema(new Half(1)).build());
  }

  record Half(int which) implements SerializationSchema<String> {
    @Override public byte[] serialize(String event) { return event.split("=")[which].getBytes(); }
  }

  /** A checkpoint is complete once it has JOB/chk-NUMBER/_metadata, and a restored job goes on with the numbers. */
  static Optional<Path> newest(Path checkpoints) throws Exception {
    try (Stream<Path> files = Files.walk(checkpoints)) {
      return files.filter(file -> file.endsWith("_metadata")).map(Path::getParent)
          .max(Comparator.comparing(folder -> Long.parseLong(folder.getFileName().toString().substring("chk-".length()))));
    }
  }
}
