package obligo.cli.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import obligo.client.LoggedVerdict;
import obligo.formats.Cursor;
import obligo.formats.LogPosition;
import obligo.model.BadInput;
import obligo.model.Verdict;
import obligo.node.watch.RuleCatalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EpisodesTest {
  private static final RuleCatalog.Entry ENTRY = new RuleCatalog.Entry("r", "", Map.of(), false);

  private final Episodes episodes = new Episodes(new Bookmark(null, List.of()));

  @Test
  void whatAlertmanagerHasNotHeardNeverExpires() {
    episodes.add(broken(1), 0);

    assertThat(episodes.bookmark(Long.MAX_VALUE).episodes()).hasSize(1);
  }

  @Test
  void aVerdictThatComesDuringADeliveryIsDeliveredNext() {
    episodes.add(broken(1), 0);
    List<Episode> sent = episodes.bookmark(0).episodes();
    episodes.add(broken(2), 1);
    episodes.heard(sent, 100);

    assertThat(episodes.bookmark(200).episodes()).singleElement().matches(Episode::unheard);
  }

  @Test
  void whatAlertmanagerTookJustBeforeAnOutageIsDeliveredAgain() {
    episodes.add(broken(1), 0);
    episodes.heard(episodes.bookmark(0).episodes(), 60_000);
    var restarted = new Episodes(episodes.bookmark(1));

    assertThat(episodes.bookmark(65_000).episodes()).singleElement().matches(Episode::unheard);
    assertThat(restarted.bookmark(65_000).episodes()).singleElement().matches(Episode::unheard);
  }

  @Test
  void anEpisodeEndsIfAlertmanagerHasRunThroughout() {
    episodes.add(broken(1), 0);
    episodes.heard(episodes.bookmark(0).episodes(), 60_000);
    for (long nowMs = 0; nowMs < 60_000; nowMs += 1000) {
      episodes.answered(nowMs);
    }

    assertThat(episodes.bookmark(60_000).episodes()).isEmpty();
  }

  @Test
  void aRuleThatHasBeenQuietBeginsANewEpisode() {
    episodes.add(broken(1), 0);
    episodes.heard(episodes.bookmark(0).episodes(), 100);
    episodes.add(broken(2), 100);

    assertThat(episodes.bookmark(100).episodes())
        .singleElement()
        .matches(episode -> episode.broken() == 1 && episode.startsMs() == 100);
  }

  @Test
  void noBreakComesUnderTheLabelsOfAnAlertThatHasEnded() {
    episodes.add(broken(1), 0);
    Map<String, String> first = deliverAt(episodes, 0);
    episodes.add(broken(2), 50);
    assertThat(deliverAt(episodes, 50)).isEqualTo(first);

    episodes.add(broken(3), 150);
    assertThat(deliverAt(episodes, 150)).isNotEqualTo(first);
  }

  @Test
  void norIfItEndedWhileTheAlerterWasAwayAndIsSentAgain() {
    episodes.add(broken(1), 0);
    Map<String, String> first = deliverAt(episodes, 0);
    var restarted = new Episodes(episodes.bookmark(1));
    Map<String, String> again = deliverAt(restarted, 3_600_000);

    restarted.add(broken(2), 3_600_001);
    assertThat(deliverAt(restarted, 3_600_001)).isNotIn(first, again);
  }

  @Test
  void anEndIsReckonedAgainOnceTheClockIsSetBack() {
    episodes.add(broken(1), 3_600_000);
    var _ = deliverAt(episodes, 3_600_000);

    assertThat(episodes.bookmark(1).episodes()).singleElement().matches(Episode::unheard);
  }

  /** Gives the labels of the one alert, which lasts for 100 ms. */
  private static Map<String, String> deliverAt(Episodes episodes, long nowMs) {
    List<Episode> due = episodes.bookmark(nowMs).episodes();
    episodes.answered(nowMs);
    episodes.heard(due, nowMs + 100);
    return due.getFirst().alert(ENTRY, nowMs + 100, "").labels();
  }

  @Test
  void theCursorPassesVerdictsThatWereMetAndNeverGoesBack() {
    episodes.add(broken(5), 0);
    episodes.readTo(cursor(3, 70));

    assertThat(episodes.bookmark(0).after()).contains(cursor(5, 70));
  }

  @Test
  void aDamagedCursorFileIsRefusedRatherThanTakenForTheStart(@TempDir Path folder)
      throws IOException {
    for (String text : List.of("", "{}", "null", "{\"cursor\": \"c1_\", \"epis")) {
      Path file = Files.writeString(folder.resolve("cursor.json"), text);
      assertThatThrownBy(() -> Bookmark.read(file)).as(text).isInstanceOf(BadInput.class);
    }
  }

  private static LoggedVerdict broken(long number) {
    return new LoggedVerdict(
        "r",
        1,
        Optional.empty(),
        number,
        OptionalInt.empty(),
        Verdict.BROKEN,
        Map.of(),
        Optional.empty(),
        cursor(number, 0),
        Optional.empty());
  }

  /** In the history that all verdicts here have. */
  private static Cursor cursor(long... counts) {
    return Cursor.of(
        Arrays.stream(counts)
            .mapToObj(count -> new LogPosition(count, 77))
            .toArray(LogPosition[]::new));
  }
}
