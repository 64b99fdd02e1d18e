package obligo.testbed.bench.results;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import obligo.cli.report.Report;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.model.Verdict;
import obligo.testbed.bench.check.Delays;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Plans, parts and reports as JSON files. */
public final class Documents {
  static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private Documents() {}

  public static <T> T read(Path file, Class<T> type) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new BadInput(file + ": no such file");
    }
    try {
      return JSON.readValue(Files.readString(file), type);
    } catch (JacksonException e) {
      throw new BadInput(file + ": not what bench wrote: " + e.getOriginalMessage(), e);
    }
  }

  public static void write(Object document, Path file) throws IOException {
    Files.writeString(file, JSON.writeValueAsString(document) + "\n");
  }

  public static ObjectNode tree(Record value) {
    return JSON.valueToTree(value);
  }

  /** Of all verdicts, with those of each kind inside. The function selects histograms by label. */
  public static ObjectNode delays(Function<Object, Histogram> labelled) {
    ObjectNode delays = percentiles(labelled.apply(Delays.Measure.DELAY));
    delays.set("met", percentiles(labelled.apply(Verdict.MET)));
    return delays.set("broken", percentiles(labelled.apply(Verdict.BROKEN)));
  }

  public static ObjectNode percentiles(Histogram millis) {
    return JSON.createObjectNode()
        .put("count", millis.getTotalCount())
        .put("p50", millis.getValueAtPercentile(50))
        .put("p99", millis.getValueAtPercentile(99))
        .put("p999", millis.getValueAtPercentile(99.9))
        .put("max", millis.getMaxValue());
  }

  public static ObjectNode shares(Report report) {
    String text = Json.write(out -> report.writeMembers(out.writeStartObject()).writeEndObject());
    return JSON.readValue(text, ObjectNode.class).put("bytes_an_event", report.bytesAnEvent());
  }
}
