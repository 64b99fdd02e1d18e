package obligo.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import obligo.control.ControlRecord.Confirmed;
import obligo.control.ControlRecord.Founded;
import obligo.control.ControlRecord.GivenBack;
import obligo.control.ControlRecord.Granted;
import obligo.control.ControlRecord.Halted;
import obligo.control.ControlRecord.Inherited;
import obligo.control.ControlRecord.LossAccepted;
import obligo.control.ControlRecord.Reopened;
import obligo.control.ControlRecord.RulesChanged;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.language.Amendment;
import obligo.language.ChangeDetails;
import obligo.language.ChangedSources;
import obligo.language.LookBacks;
import obligo.language.Shortfalls;
import obligo.model.PerNode;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GoldenControlLogTest {
  private static final Golden GOLDEN = Golden.of(Format.CONTROL_LOG.id());

  private final ControlState empty = new ControlState(Samples.FIRST);
  private final RuleVersion second =
      new RuleVersion(2, 300, 301, GOLDEN.sample("amendment", () -> Samples.changeTo("second")));
  private final List<ControlRecord> founding =
      List.of(new Founded(77, 2, Samples.ROSTER), new Granted(1, 600));

  @Test
  void everyKindOfRecordIsWrittenAndReadAsItWas() {
    byte[] first = empty.command(founding);
    ControlState founded = empty.apply(first);
    byte[] next =
        founded.command(
            List.of(
                new GivenBack(1, 300),
                new RulesChanged(second),
                new Granted(1, 900),
                new Confirmed(0, 5),
                new Halted("why"),
                new Reopened(1_000, 950),
                new Founded(1_000, 2, Samples.ROSTER),
                new Inherited(0, 800, new ChainMark(20, 21), 22),
                new LossAccepted(1, 950, 1_000)));
    byte[] snapshot = founded.apply(next).snapshot();

    GOLDEN.pin("first-command", first);
    GOLDEN.pin("next-command", next);
    GOLDEN.pin("snapshot", snapshot);
    ControlState loaded = ControlState.load(Samples.FIRST, new ByteReader(snapshot));
    assertThat(loaded.snapshot()).isEqualTo(snapshot);
    assertThat(loaded.rulebook().inForceAt(301).ruleSet().rulesByName()).containsOnlyKeys("second");
  }

  @Test
  void soIsALossThatSaysHowFarItsVerdictsHadRead() {
    ControlState founded = empty.apply(empty.command(founding));
    byte[] command =
        founded.command(List.of(new LossAccepted(1, 600, 1_000, OptionalLong.of(950))));
    byte[] snapshot = founded.apply(command).snapshot();

    GOLDEN.pin("bounded-loss", command);
    GOLDEN.pin("snapshot-with-a-bounded-loss", snapshot);
    ControlState loaded = ControlState.load(Samples.FIRST, new ByteReader(snapshot));
    assertThat(loaded.accountOf(1).loss().orElseThrow().readThrough()).hasValue(950);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "control-log.1",
        "control-log.2",
        "control-log.3",
        "control-log.4",
        "control-log.5",
        "control-log.6"
      })
  void earlierVersionsAreStillRead(String id) {
    Golden old = Golden.of(id);
    ControlState replayed =
        empty
            .apply(old.sample("first-command", Assertions::fail))
            .apply(old.sample("next-command", Assertions::fail));
    var saved = new ByteReader(old.sample("snapshot", Assertions::fail));

    assertThat(ControlState.load(Samples.FIRST, saved).snapshot()).isEqualTo(replayed.snapshot());
    assertThat(replayed.cuts()).containsExactly(22L, 950L);
  }

  @Test
  void soIsTheLossOfASite() {
    var lost = List.of(new LostProcess("a", 0), new LostProcess("log-2", 3));
    byte[] command = empty.command(List.of(new ControlRecord.SiteLost("west", lost)));
    GOLDEN.pin("site-lost", command);

    var saved = new ByteReader(empty.apply(command).snapshot());
    assertThat(ControlState.load(Samples.FIRST, saved).lostProcesses()).isEqualTo(lost);
  }

  @Test
  void soAreTheLanesOfHubs() {
    byte[] command =
        empty.command(List.of(new ControlRecord.LanesSet(-1), new ControlRecord.LanesSet(4)));
    GOLDEN.pin("lanes", command);

    var saved = new ByteReader(empty.apply(command).snapshot());
    assertThat(ControlState.load(Samples.FIRST, saved).lanes()).isEqualTo(4);
  }

  @Test
  void soIsAVersionThatARestoreHasPutBack() {
    byte[] command = empty.command(List.of(new RulesChanged(second.adopted())));
    GOLDEN.pin("adopted", command);
    var terms = new ByteWriter();
    RuleVersion.writeOptional(second.adopted(), terms);
    GOLDEN.pin("adopted-in-terms", terms.toByteArray());

    var saved = new ByteReader(empty.apply(command).snapshot());
    assertThat(ControlState.load(Samples.FIRST, saved).rulebook().version(2).isAdopted()).isTrue();
    assertThat(RuleVersion.readOptional(new ByteReader(terms.toByteArray())))
        .extracting(RuleVersion::isAdopted)
        .isEqualTo(true);
  }

  @Test
  void soIsAChangeThatWaitsForAShortJournal() {
    var wait = new Shortfalls.Wait(700, 900);
    var shortfalls =
        new Shortfalls(
            new PerNode(1, _ -> 30, 800),
            new Shortfalls.Wait(5, 0),
            new TreeMap<>(Map.of(0, wait)));
    var lookBacks = new LookBacks(800, 0, new TreeMap<>(), shortfalls);
    byte[] change =
        GOLDEN.sample("shortfalls", () -> Samples.amendmentTo("second").bytesWith(lookBacks));

    assertThat(Samples.FIRST.extend(1_000, 1_005, change).version(2).starts().of(0))
        .isEqualTo(1_700);
  }

  @Test
  void soAreTheDetailsOfAChange() {
    var details =
        new ChangeDetails(
            new ChangedSources("{}", List.of(1, 4), List.of(4)),
            true,
            "Ana",
            "audit 7",
            1_800_000_000_000L);
    byte[] change =
        GOLDEN.sample("details", () -> Samples.amendmentTo("second").with(details).bytes());

    assertThat(Samples.FIRST.extend(5, 5, change).version(2).details()).isEqualTo(details);
    assertThat(
            Amendment.askForTheSame(
                change, Samples.amendmentTo("second").with(details.madeAt(1)).bytes()))
        .isTrue();
    assertThat(Amendment.askForTheSame(change, Samples.changeTo("second"))).isFalse();
  }

  @Test
  void soIsTheEndOfAJournal() {
    var end = new JournalEnd(1, 3, 900);
    byte[] command = empty.command(List.of(new ControlRecord.JournalEnded(end)));
    GOLDEN.pin("journal-ended", command);

    var saved = new ByteReader(empty.apply(command).snapshot());
    assertThat(ControlState.load(Samples.FIRST, saved).endsOf(1)).containsExactly(end);
  }

  @Test
  void soAreReportsAndAnswers() {
    var mark = new ChainMark(1, 2);
    var standing = new PartitionStanding(3, 4, mark, 5, true, 6, true, 17);
    var grant = new EpochGrant(new ChainMark(7, 8), mark, 9, 10, 11);
    var out = new ByteWriter();
    out.writeBytes(
        PartitionReport.parse(
                new PartitionReport(1, standing, 12, true, second, Lineage.NONE.with(second))
                    .toBytes())
            .toBytes());
    for (ControlAnswer answer :
        List.of(
            new ControlAnswer.Terms(
                2, second, grant, 13, true, Optional.of(new AcceptedLoss(grant, 16))),
            new ControlAnswer.Refusal("why", 14))) {
      out.writeBytes(ControlAnswer.parse(answer.toBytes()).toBytes());
    }
    new ControlPosition(15, mark).write(out);
    GOLDEN.pin("messages", out.toByteArray());
  }

  @Test
  void aCommandOfAnotherHistoryIsRefused() {
    ControlState ours = empty.apply(empty.command(founding));
    ControlState other =
        empty.apply(empty.command(List.of(new Founded(78, 2, Samples.ROSTER), founding.getLast())));
    byte[] theirs = other.command(List.of(new Granted(1, 700)));

    assertThatThrownBy(() -> ours.apply(theirs)).hasMessageContaining("does not follow");
  }

  @Test
  void soIsAVersionThatClaimsGrantedEpochs() {
    ControlState founded = empty.apply(empty.command(founding));

    assertThatThrownBy(() -> founded.command(List.of(new RulesChanged(second))))
        .hasMessageContaining("epochs that are granted");
  }
}
