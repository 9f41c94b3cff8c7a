import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkConnector;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;

/** Appends "PARTITION OFFSET VALUE" to a file for each event. */
public class FileSink extends SinkConnector {
  private Map<String, String> settings;

  @Override public void start(Map<String, String> settings) { this.settings = settings; }
  @Override public List<Map<String, String>> taskConfigs(int most) { return List.of(settings); }
  @Override public Class<Writer> taskClass() { return Writer.class; }
  @Override public ConfigDef config() { return new ConfigDef(); }
  @Override public String version() { return "1"; }
  @Override public void stop() {}

  public static class Writer extends SinkTask {
    private Path file;

    @Override public void start(Map<String, String> settings) { file = Path.of(settings.get("file")); }

    @Override public void put(Collection<SinkRecord> records) {
      try {
        for (SinkRecord record : records) { // one write each, so that a kill leaves whole lines
          String line = record.kafkaPartition() + " " + record.kafkaOffset() + " " + record.value() + "\n";
          Files.writeString(file, line, StandardOpenOption.APPEND);
        }
      } catch (IOException e) {
        throw new ConnectException(e);
      }
    }

    @Override public String version() { return "1"; }
    @Override public void stop() {}
  }
}
