package obligo.node.host;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import obligo.storage.Expiry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictExpiryTest {
  @ParameterizedTest
  @CsvSource({"100, 93", "108, 93", "92, 85"})
  void oneWrongClockMakesNoVerdictOlder(int ownDay, int expiredThrough) {
    assertThat(expiry(ownDay, completedFuture(day(100).toEpochMilli())).instant())
        .isBetween(day(expiredThrough), day(expiredThrough).plusSeconds(1));
  }

  @Test
  void nothingExpiresUntilAnotherClockHasBeenHeard() {
    assertThat(expiry(108, new CompletableFuture<>()).instant()).isEqualTo(Instant.MIN);
  }

  @ParameterizedTest
  @CsvSource({"100, 100", "92, 100", "108, 108"})
  void norDoesItGiveAFileAnEarlierDate(int ownDay, int datedDay, @TempDir Path folder)
      throws IOException {
    Path chunk = Files.createFile(folder.resolve("0.chunk"));

    expiry(ownDay, completedFuture(day(100).toEpochMilli())).date(chunk);

    assertThat(Files.getLastModifiedTime(chunk).toInstant()).isEqualTo(day(datedDay));
  }

  @Test
  void aFileHasNoDateUntilAnotherClockHasBeenHeard(@TempDir Path folder) throws IOException {
    Path chunk = Files.createFile(folder.resolve("0.chunk"));

    expiry(92, new CompletableFuture<>()).date(chunk);

    assertThat(Files.getLastModifiedTime(chunk)).isEqualTo(Expiry.UNDATED);
  }

  private static VerdictExpiry expiry(int ownDay, CompletableFuture<Long> peersMs) {
    InstantSource own = InstantSource.fixed(day(ownDay));
    var agreed =
        new AgreedClock("own", List.of("a", "b"), it -> it, _ -> peersMs, () -> 0, own::millis);
    return new VerdictExpiry(Duration.ofDays(7), agreed, own);
  }

  private static Instant day(int number) {
    return Instant.EPOCH.plus(Duration.ofDays(number));
  }
}
