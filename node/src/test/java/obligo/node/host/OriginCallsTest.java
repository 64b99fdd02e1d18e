package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import obligo.node.host.FolderOrigin.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginCallsTest {
  @ParameterizedTest
  @CsvSource({
    "COPY, KEPT, KEPT, false",
    "COPY, KEPT, UNKNOWN, true",
    "COPY, NEW, NEW, true",
    "NEW, COPY, UNKNOWN, true",
    "NEW, NEW, UNKNOWN, true",
    "NEW, KEPT, UNKNOWN, false",
    "NEW, NEW, NEW, false"
  })
  void allThreeFoldersTellARestore(Kind own, Kind second, Kind third, boolean isRestore) {
    assertThat(OriginCalls.mayBeRestored(own, List.of(second, third))).isEqualTo(isRestore);
  }

  @Test
  void aLeaderWhoseOwnFolderIsKeptDoesNotWaitForTheOtherSeatOfItsSite(@TempDir Path folder) {
    var origin = new FolderOrigin(folder);
    assertThat(origin.date(1_000_000)).isTrue();
    List<String> asked = new ArrayList<>();
    var time =
        new SourceTime(
            new AgreedClock(
                "own",
                List.of(),
                it -> it,
                _ -> new CompletableFuture<>(),
                () -> 0,
                () -> 3_000_000),
            Optional.of(origin),
            (peer, _, _) -> {
              asked.add(peer);
              return new CompletableFuture<>();
            },
            new ProcessWatch("b", List::of, _ -> new CompletableFuture<>(), _ -> {}, () -> 0),
            _ -> false);
    var calls = new OriginCalls(time, List.of("a", "c"), List.of("a", "b"));

    assertThat(calls.mayHaveLostItsSite(2_000_000)).isFalse();
    assertThat(asked).isEmpty();
  }
}
