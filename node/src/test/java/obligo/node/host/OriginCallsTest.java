package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import obligo.node.host.FolderOrigin.Kind;
import obligo.storage.Transport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginCallsTest {
  private static final List<Kind> KINDS = List.of(Kind.values());

  @TempDir Path folder;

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
  void aLeaderWhoseOwnFolderIsKeptDoesNotWaitForTheOtherSeatOfItsSite() {
    List<String> asked = new ArrayList<>();
    SourceTime time =
        withAFolderOf(
            1_000_000,
            (peer, _, _) -> {
              asked.add(peer);
              return new CompletableFuture<>();
            });
    var calls = new OriginCalls(time, List.of("a", "c"), List.of("a", "b"));

    assertThat(calls.mayHaveLostItsSite(2_000_000)).isFalse();
    assertThat(asked).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"NEW, NEW, true", "NEW, , true", ", NEW, true", "NEW, KEPT, false", "KEPT, , false"})
  void onlyASeatThatAnswersShowsThatItsSiteWasNotLost(
      @Nullable Kind ofA, @Nullable Kind ofB, boolean mayBeLost) {
    SourceTime time = withAFolderOf(1_000_000, (peer, _, _) -> reply(peer.equals("a") ? ofA : ofB));
    var calls = new OriginCalls(time, List.of("a", "b"), List.of("a", "b"));

    assertThat(calls.mayHaveLostItsSite(2_000_000)).isEqualTo(mayBeLost);
  }

  @Test
  void aNewLeaderWhoseSitesOtherSeatIsSilentMayFollowALostSite() {
    SourceTime time = withAFolderOf(2_500_000, (_, _, _) -> reply(null));
    var calls = new OriginCalls(time, List.of("a", "c"), List.of("a", "b"));

    assertThat(calls.mayHaveLostItsSite(2_000_000)).isTrue();
  }

  private static CompletableFuture<byte[]> reply(@Nullable Kind kind) {
    return kind == null
        ? CompletableFuture.failedFuture(new IOException("it is down"))
        : CompletableFuture.completedFuture(new byte[] {(byte) KINDS.indexOf(kind)});
  }

  private SourceTime withAFolderOf(long beganMs, Transport calls) {
    var origin = new FolderOrigin(folder);
    assertThat(origin.date(beganMs)).isTrue();
    return new SourceTime(
        new AgreedClock(
            "own", List.of(), it -> it, _ -> new CompletableFuture<>(), () -> 0, () -> 3_000_000),
        Optional.of(origin),
        calls,
        new ProcessWatch("b", List::of, _ -> new CompletableFuture<>(), _ -> {}, () -> 0),
        _ -> false);
  }
}
