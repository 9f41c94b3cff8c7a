import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/** Copies the payments in a growing file, one on a line. Its offset is the number of lines done. */
public class FileSource extends SourceConnector {
  private Map<String, String> settings;

  @Override public void start(Map<String, String> settings) { this.settings = settings; }
  @Override public List<Map<String, String>> taskConfigs(int most) { return List.of(settings); }
  @Override public Class<Reader> taskClass() { return Reader.class; }
  @Override public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> settings) { return ExactlyOnceSupport.SUPPORTED; }
  @Override public ConfigDef config() { return new ConfigDef(); }
  @Override public String version() { return "1"; }
  @Override public void stop() {}

  public static class Reader extends SourceTask {
    private Map<String, String> partition;
    private long done;

    @Override public void start(Map<String, String> settings) {
      partition = Map.of("file", settings.get("file"));
      Map<String, Object> offset = context.offsetStorageReader().offset(partition);
      done = offset == null ? 0 : (Long) offset.get("lines");
    }

    @Override public List<SourceRecord> poll() throws InterruptedException {
      Thread.sleep(200);
      String[] lines;
      try {
        lines = Files.readString(Path.of(partition.get("file"))).split("\n", -1);
      } catch (IOException e) {
        throw new ConnectException(e);
      }
      List<SourceRecord> records = new ArrayList<>();
      while (done < lines.length - 1) { // the last is not whole
        String payment = lines[(int) done++];
        records.add(new SourceRecord(partition, Map.of("lines", done), "copies",
            Schema.STRING_SCHEMA, payment.split(" ")[1], Schema.STRING_SCHEMA, payment));
      }
      return records;
    }

    @Override public String version() { return "1"; }
    @Override public void stop() {}
  }
}
