package obligo.sources.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import obligo.golden.KnownBug;
import org.junit.jupiter.api.Test;

class GzipTest {
  private static final int BYTES = 4 << 20;

  /** It compares this thread's processor times, and so is marked as a race. */
  @Test
  @KnownBug(value = "K70", fails = "for nothing", race = true)
  void aPostThatHoldsNothingCostsLittleMoreThanOneOfRecords() throws IOException {
    byte[] member = packed("");
    var empty = new ByteArrayOutputStream();
    while (empty.size() < BYTES) {
      empty.write(member);
    }
    byte[] records =
        packed(
            new SplittableRandom(1)
                .longs(BYTES / 28)
                .mapToObj(id -> "{\"id\":" + id + "}\n")
                .collect(Collectors.joining()));

    assertThat(nanosToUnpack(empty.toByteArray()))
        .as("for nothing")
        .isLessThan(3 * nanosToUnpack(records));
  }

  private static long nanosToUnpack(byte[] packed) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    var _ = Gzip.unpack(packed, 2 * BYTES, _ -> {});
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
  }

  private static byte[] packed(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
