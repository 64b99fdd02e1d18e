package obligo.golden;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * The stored samples of one version of one format, in {@code golden/data/ID/}. Running the tests
 * with {@code -Dgolden.record} writes the files that are missing. Nothing ever overwrites one, so
 * the only way to record a new encoding is under a new version.
 */
public final class Golden {
  /** Tests run in their module's folder. */
  public static final Path DATA = Path.of("..", "golden", "data");

  private final Path folder;
  private final boolean recording;

  Golden(Path folder, boolean recording) {
    this.folder = folder;
    this.recording = recording;
  }

  /** Takes a format's {@code id()}. */
  public static Golden of(String formatId) {
    // Recording writes the samples of a new format. It is off so that a missing sample fails its
    // test: turn it on after raising a version (journal/format-versions.md). Nothing was measured.
    return new Golden(DATA.resolve(formatId), System.getProperty("golden.record") != null);
  }

  /** Fails unless these bytes, which this build has made, are the stored ones. */
  public void pin(String name, byte[] actual) {
    int at = Arrays.mismatch(sample(name, () -> actual), actual);
    if (at >= 0) {
      throw new AssertionError(
          ("This build differs from %s at byte %d. If the change is meant, raise the version in"
                  + " obligo.formats.Format, and run the tests with -Dgolden.record. See"
                  + " docs/formats.md.")
              .formatted(folder.resolve(name), at));
    }
  }

  public void pin(String name, String actual) {
    pin(name, actual.getBytes(UTF_8));
  }

  /** The stored bytes, for a test to read. The supplier is asked only when they are recorded. */
  public byte[] sample(String name, Supplier<byte[]> recorded) {
    Path file = folder.resolve(name);
    try {
      if (!Files.exists(file)) {
        if (!recording) {
          throw new AssertionError(file + " is missing. Run the tests with -Dgolden.record.");
        }
        Files.createDirectories(folder);
        Files.write(file, recorded.get());
      }
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String text(String name, Supplier<String> recorded) {
    return new String(sample(name, () -> recorded.get().getBytes(UTF_8)), UTF_8);
  }
}
