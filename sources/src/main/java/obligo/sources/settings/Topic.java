package obligo.sources.settings;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import obligo.formats.Json;
import obligo.model.BadInput;

/**
 * A topic of Kafka.
 *
 * @param properties the name of a file beside {@code sources.json}, with the client's settings
 */
public record Topic(String name, String properties) {
  static Topic read(Json member) {
    Json name = member.get("topic");
    Json properties = member.get("properties");
    if (!name.text().matches("[A-Za-z0-9._-]{1,242}")) {
      throw name.bad("must consist of up to 242 letters, digits, '_', '.' and '-'");
    } else if (!properties.text().matches("[^/\\\\\\x00]+\\.properties")) {
      throw properties.bad("must name a file in the same folder that ends in .properties");
    }
    return new Topic(name.text(), properties.text());
  }

  /** Throws {@link BadInput} unless its file is in that folder, and names the brokers. */
  public Properties settingsIn(Path folder) {
    Path file = folder.resolve(properties);
    var settings = new Properties();
    try (Reader text = Files.newBufferedReader(file)) {
      settings.load(text);
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInput(
          "cannot read %s, which %s names: %s".formatted(file, Sources.FILE, e.toString()), e);
    }
    if (settings.getProperty("bootstrap.servers", "").isBlank()) {
      throw new BadInput(file + " must have a line such as bootstrap.servers=localhost:9092");
    }
    return settings;
  }
}
