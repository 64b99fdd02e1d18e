package obligo.node.report;

import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Reports as JSON, with their components' names in snake case. */
public final class ReportJson {
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private ReportJson() {}

  public static String write(Record report) {
    return JSON.writeValueAsString(report);
  }

  public static <R extends Record> R read(String text, Class<R> type) {
    return JSON.readValue(text, type);
  }
}
