package obligo.node.host;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictExpiryTest {
  @ParameterizedTest
  @CsvSource({"100, 93", "108, 93", "92, 85"})
  void oneWrongClockMakesNoVerdictOlder(int ownDay, int expiredThrough) {
    assertThat(expiry(ownDay, completedFuture(day(100).toEpochMilli())))
        .isBetween(day(expiredThrough), day(expiredThrough).plusSeconds(1));
  }

  @Test
  void nothingExpiresUntilAnotherClockHasBeenHeard() {
    assertThat(expiry(108, new CompletableFuture<>())).isEqualTo(Instant.MIN);
  }

  @Test
  void whatASlowClockHasDatedIsDatedAgainUpToTheMomentWhenItIsMended(@TempDir Path folder)
      throws IOException {
    Path archive = Files.createDirectories(folder.resolve("partition-0/archive"));
    var dates = new ChunkDates(folder);
    dates.tend(day(92).toEpochMilli(), day(100).toEpochMilli());
    Path fetched =
        Files.setLastModifiedTime(
            Files.createFile(archive.resolve("9.chunk")), FileTime.from(day(92).plusSeconds(1)));
    Path earlier =
        Files.setLastModifiedTime(
            Files.createFile(archive.resolve("0.chunk")), FileTime.from(day(95)));

    dates.tend(day(100).toEpochMilli(), day(100).toEpochMilli());

    assertThat(Files.getLastModifiedTime(fetched).toInstant()).isEqualTo(day(100));
    assertThat(Files.getLastModifiedTime(earlier).toInstant()).isEqualTo(day(95));
  }

  private static Instant expiry(int ownDay, CompletableFuture<Long> peersMs) {
    InstantSource own = InstantSource.fixed(day(ownDay));
    var agreed = new AgreedClock(List.of("a", "b"), _ -> peersMs, () -> 0, own::millis);
    return new VerdictExpiry(Duration.ofDays(7), agreed, own).instant();
  }

  private static Instant day(int number) {
    return Instant.EPOCH.plus(Duration.ofDays(number));
  }
}
