package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import obligo.formats.ByteWriter;
import obligo.formats.EvidenceTexts;
import obligo.formats.Format;
import obligo.golden.Golden;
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

  @Test
  void aMetVerdictsTriggerAndALateTriggersDelayAreLoggedAsTheyWere() {
    var log = new Log(Rulebook.of(Samples.compile("rule r on h: hold at a expect ping at b")));
    var commands = new ByteWriter();
    log.onCommand = commands::writeBytes;
    log.begin();
    VerdictProducer owner = log.leaseAsInTheSamples();
    var hold = new Event(0, new long[6], new String[] {"x"});
    List<Log.Outcome> given =
        List.of(
            new Log.Outcome(Verdict.MET, new Evidence(hold, "")),
            new Log.Outcome(Verdict.MET, new Evidence(hold, "", 9)),
            new Log.Outcome(Verdict.BROKEN, new Evidence(hold, "no ping", 1 << 27)),
            new Log.Outcome(Verdict.UNDECIDED, new Evidence(hold, "\0met0\0")));
    owner.pending().logMetTriggers();
    EpochInstances declared =
        Objects.requireNonNull(owner.pending().declare(0, List.of(hold, hold, hold, hold)));
    for (int entry = 0; entry < given.size(); entry++) {
      Log.Outcome it = given.get(entry);
      owner.pending().decide(declared, entry, 0, it.verdict(), it.evidence());
    }
    log.serve(0, owner);

    assertThat(
            IntStream.range(0, 4).mapToObj(it -> log.verdicts.get(new Log.Instance(0, 0, 0, it))))
        .isEqualTo(given);
    Golden.of(Format.VERDICT_RECORDS.id()).pin("met-and-late-commands", commands.toByteArray());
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
