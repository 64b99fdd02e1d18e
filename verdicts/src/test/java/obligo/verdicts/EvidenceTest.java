package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import obligo.formats.EvidenceTexts;
import obligo.language.Rulebook;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.verdicts.pending.EpochInstances;
import org.junit.jupiter.api.Test;

class EvidenceTest {
  @Test
  void aLongTextIsLoggedAsItsBeginningItsLengthAndItsDigest() {
    Event logged = loggedFor("a".repeat(1_000_000));

    // The digest of a million times "a" is one of the examples in the standard for SHA-256.
    assertThat(logged.texts())
        .containsExactly("a".repeat(200) + "... [1000000 characters, sha256 cdc76e5c9914fb92]");
    assertThat(EvidenceTexts.wereCut(logged)).isTrue();
  }

  @Test
  void aShortTextIsLoggedWhole() {
    Event logged = loggedFor("a".repeat(250));

    assertThat(logged.texts()).containsExactly("a".repeat(250));
    assertThat(EvidenceTexts.wereCut(logged)).isFalse();
  }

  @Test
  void aCutDoesNotSplitACharacter() {
    assertThat(loggedFor("a" + "😀".repeat(500)).texts()[0])
        .startsWith("a" + "😀".repeat(99) + "...");
  }

  private static Event loggedFor(String text) {
    var log = new Log(Rulebook.of(Samples.compile("rule r on h: hold at a expect ping at b")));
    VerdictProducer owner = log.lease(0, 0, 1);
    var hold = new Event(0, new long[6], new String[] {text});
    EpochInstances epochInstances =
        Objects.requireNonNull(owner.pending().declare(0, List.of(hold)));
    owner.pending().decide(epochInstances, 0, 0, Verdict.BROKEN, new Evidence(hold, "no ping"));
    log.serve(0, owner);

    assertThat(hold.texts()).as("the saved event").containsExactly(text);
    Evidence evidence = List.copyOf(log.verdicts.values()).getFirst().evidence();
    return Objects.requireNonNull(Objects.requireNonNull(evidence).trigger());
  }
}
