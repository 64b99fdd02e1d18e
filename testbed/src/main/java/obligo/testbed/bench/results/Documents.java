package obligo.testbed.bench.results;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.model.BadInput;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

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
}
