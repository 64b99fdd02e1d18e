package obligo.node.inquiry;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import obligo.engine.explain.Search;
import obligo.formats.EvidenceTexts;
import obligo.formats.VerdictBlock;
import obligo.formats.Vocabulary;
import obligo.golden.KnownBug;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.node.Await;
import obligo.storage.LogPartition;
import obligo.storage.OpenRules;
import obligo.storage.VerdictProbe;
import obligo.storage.disk.Archive;
import obligo.storage.disk.ReplicaFolder;
import org.apache.ratis.protocol.RaftGroupId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An archive with a chunk for each epoch. Its first event breaks the rule r, and the others meet
 * it. The rule late has two verdicts of epoch 1, in the chunk of epoch 150.
 */
class LogSearchTest implements Archive.Repairs {
  private static final long EPOCHS = 200;
  private static final int LATE = 1;
  private static final String LONG = "x".repeat(400);
  private static final RuleSet RULES =
      Rules.compile(
          """
          event pay(id: uuid, amount: int, note: text)
          rule r on p: pay at a expect pay at a
          rule late on p: pay at a expect pay at a
          """,
          new Topology(List.of("a"), Map.of()));
  private static final Vocabulary VOCABULARY = new Vocabulary(RULES.schema(), RULES.topology());

  @AutoClose private Archive archive;
  private LogPartition log;
  private OpenRules open = new OpenRules(OpenRules.Declared.ALL, Set.of());
  private int reads;
  private long loggedLateFrom = Long.MAX_VALUE;

  @BeforeEach
  void fill(@TempDir Path root) throws IOException {
    var disk = new ReplicaFolder(root, RaftGroupId.emptyGroupId());
    archive = new Archive(disk, disk.recover().catalog(), 8, this);
    for (long epoch = 0; epoch < EPOCHS; epoch++) {
      var block = new VerdictBlock.Builder();
      block.accept(0, 0, epoch, 0, Verdict.BROKEN, evidence(epoch));
      block.accept(0, 0, epoch, 1, Verdict.MET, null);
      if (epoch == 150) {
        block.accept(LATE, 0, 1, 0, Verdict.UNDECIDED, evidence(1));
        block.accept(LATE, 0, 1, 1, Verdict.MET, null);
      }
      archive.seal(Long.MAX_VALUE);
      archive.append(block.build(), 1);
    }
    log = partitionOf(archive);
    awaitTheIndex();
  }

  private void awaitTheIndex() {
    Await.until(
        "the index is made",
        () -> {
          reads = 0;
          return find("none", Long.MAX_VALUE, () -> true).events().isEmpty() && reads == 1;
        });
    reads = 0;
  }

  @Test
  void aVerdictThatWasLoggedLongAfterItWasDecidedIsFoundAfterFewReads() {
    assertThat(verdictOfLate(1, 0, () -> true)).isEqualTo("undecided");
    assertThat(verdictOfLate(1, 1, () -> true)).isEqualTo("met");
    assertThat(reads).isLessThan(8);
  }

  @Test
  void aLongLogTakesFewReadsHoweverFarANodeIsBehind() throws IOException {
    for (long epoch = EPOCHS; epoch < 100_000; epoch++) {
      var block = new VerdictBlock.Builder();
      for (int node : List.of(0, 1)) {
        for (int index = 0; index < 10; index++) {
          block.accept(0, node, node == 0 ? epoch + 20_000 : epoch, index, Verdict.MET, null);
        }
      }
      if (epoch % 50 == 0) {
        archive.seal(Long.MAX_VALUE);
      }
      archive.append(block.build(), 1);
    }
    awaitTheIndex();

    for (int node : List.of(0, 1)) {
      reads = 0;
      assertThat(new LogSearch(log, node, 54_321, 7, () -> true).find(Set.of(LATE))).isEmpty();
      assertThat(reads).isLessThan(1500);
    }
    for (int node : List.of(0, 1)) {
      reads = 0;
      assertThat(new LogSearch(log, node, 54_321, 7, () -> true).find(Set.of(0)))
          .containsOnlyKeys(0);
      assertThat(reads).as("node " + node).isLessThan(100);
    }
  }

  @Test
  void onlyAFinishedSearchOfAWholeLogSaysThatAnInstanceHasNoVerdict() throws IOException {
    open = OpenRules.UNKNOWN;
    assertThat(verdictOfLate(190, 0, () -> true)).isNull();
    assertThat(reads).isLessThan(8);
    assertThat(verdictOfLate(190, 0, () -> false)).as("out of time").isEqualTo("unknown");
    archive.seal(10_000);
    assertThat(verdictOfLate(190, 0, () -> true)).as("with retention").isEqualTo("unknown");
  }

  @Test
  void anOpenInstanceIsKnownToBeOpenThoughTheLogHasDroppedOldVerdicts() throws IOException {
    archive.seal(10_000);
    open = new OpenRules(OpenRules.Declared.ALL, Set.of(LATE));
    assertThat(verdictOfLate(190, 0, () -> true)).isNull();
    open = new OpenRules(OpenRules.Declared.NONE, Set.of());
    assertThat(verdictOfLate(EPOCHS, 0, () -> false)).isNull();
  }

  private void spreadTheMetVerdictsOfEpochOne() throws IOException {
    for (int index = 2; index <= 100; index++) {
      var block = new VerdictBlock.Builder();
      block.accept(LATE, 0, 1, index, Verdict.MET, null);
      archive.seal(Long.MAX_VALUE);
      archive.append(block.build(), 1);
    }
    awaitTheIndex();
  }

  @Test
  @KnownBug(value = "K50-rest", fails = "of one that the log still has")
  void aMetVerdictIsFoundThoughOthersOfItsEpochAreDeleted() throws IOException {
    spreadTheMetVerdictsOfEpochOne();
    archive.seal(10_000);
    assertThat(verdictOfLate(1, 100, () -> true)).isEqualTo("met");
    reads = 0;

    assertThat(verdictOfLate(1, 100, () -> reads < 20))
        .as("of one that the log still has")
        .isEqualTo("met");
  }

  @Test
  void aMetVerdictIsFoundAfterFewReadsThoughManyChunksHaveItsEpoch() throws IOException {
    spreadTheMetVerdictsOfEpochOne();
    assertThat(verdictOfLate(1, 100, () -> reads < 20)).isEqualTo("met");

    reads = 0;
    archive.seal(10_000);
    assertThat(verdictOfLate(1, 100, () -> reads < 20))
        .as("it may have failed")
        .isEqualTo("unknown");
  }

  @Test
  void anEventIsFoundByAnyFieldWithAllItsVerdictsAfterFewReads() {
    for (String key : List.of(LONG + 1, "1001", "00000000-0000-0007-0000-000000000001")) {
      reads = 0;
      EvidenceSearch.Result result = find(key, Long.MAX_VALUE, () -> true);
      assertThat(result.events())
          .flatExtracting(Findings.Event::instances)
          .containsExactlyInAnyOrder(
              new Findings.Instance("r", "broken", "in 1"),
              new Findings.Instance("late", "undecided", "in 1"));
      assertThat(result.unread()).isZero();
      assertThat(reads).isEqualTo(3);
    }
  }

  @Test
  void aSearchThatRunsOutOfTimeGoesOnWhereItStopped() {
    List<Findings.Event> found = new ArrayList<>();
    for (long unread = Long.MAX_VALUE; unread > 0; reads = 0) {
      EvidenceSearch.Result result = find("1001", unread, () -> reads == 0);
      found.addAll(result.events());
      unread = result.unread();
    }
    assertThat(found)
        .extracting(it -> it.instances().getFirst().rule())
        .containsExactly("late", "r");
  }

  @Test
  void failuresAreListedNewestFirstAndCountedByRule() {
    Failures all = failures("", 1, 20, false);
    assertThat(all.newest()).extracting(Failures.Instance::epoch).containsExactly(20L, 19L, 18L);
    assertThat(all.rules())
        .containsExactly(
            new Failures.Rule("r", 20, 0, 20, null, 20),
            new Failures.Rule("late", 0, 1, 1, null, 1));
    assertThat(all.notes()).isEmpty();
    assertThat(failures("late", 0, EPOCHS, false).newest())
        .extracting(Failures.Instance::verdict)
        .containsExactly("undecided");
  }

  @Test
  void byTheLogAnOldInstanceThatHasJustFailedIsAmongTheNewest() {
    assertThat(failures("", 149, 151, true).newest())
        .extracting(Failures.Instance::epoch)
        .containsExactly(151L, 150L, 1L);
    assertThat(failures("late", 151, EPOCHS, true).newest()).isEmpty();
  }

  @Test
  void byTheLogAQuietPartitionsVerdictRanksByWhenItWasSeenToCome() throws IOException {
    loggedLateFrom = log.end();
    var block = new VerdictBlock.Builder();
    block.accept(LATE, 0, 2, 0, Verdict.UNDECIDED, evidence(2));
    archive.append(block.build(), 1);

    assertThat(failures("", 0, EPOCHS, true).newest())
        .extracting(Failures.Instance::rank)
        .containsExactly(5_000L, 199L, 198L);
  }

  private Failures failures(String rule, long from, long to, boolean byLog) {
    var asked = new Inquiry.Unmet(0, rule, from, to, byLog, 3, Failures.Place.AFTER_ALL);
    return Failures.NONE.plus(
        new FailureSearch(log, VOCABULARY, EpochOffset.NONE, asked, 3)
            .run(Long.MAX_VALUE, verdict -> verdict < loggedLateFrom ? 0 : 5_000, () -> true),
        3);
  }

  private EvidenceSearch.Result find(String key, long before, BooleanSupplier mayGoOn) {
    var asked = new Inquiry.Evidence(List.of("a"), key, 0, EPOCHS, 5, before);
    return new EvidenceSearch(log, VOCABULARY, EpochOffset.NONE, Set.of(0), asked).run(5, mayGoOn);
  }

  private @Nullable String verdictOfLate(long epoch, int index, BooleanSupplier mayGoOn) {
    var hit = new Search.Hit(epoch, index, Map.of(), 0, 0);
    Event trigger = Objects.requireNonNull(evidence(epoch).trigger());
    return new EventInstances(log, EpochOffset.NONE, 0, hit, trigger)
        .find(open, mayGoOn).stream()
            .filter(it -> it.rule().equals("late"))
            .findFirst()
            .orElseThrow()
            .verdict();
  }

  private static Evidence evidence(long epoch) {
    var trigger = new Event(0, new long[] {7, epoch, 1000 + epoch}, new String[] {LONG + epoch});
    return new Evidence(EvidenceTexts.cut(trigger), "in " + epoch);
  }

  private LogPartition partitionOf(Archive held) {
    return (LogPartition)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LogPartition.class},
            (_, method, given) ->
                switch (method.getName()) {
                  case "first" -> held.first();
                  case "end" -> held.end();
                  case "lossCut" -> 0L;
                  case "keepsAllOf" -> held.first() == 0;
                  case "rulebook" -> Rulebook.of(RULES);
                  case "nextRange" ->
                      held.nextRange((VerdictProbe) given[0], (long) given[1], (long) given[2]);
                  case "previousRange" ->
                      held.previousRange((VerdictProbe) given[0], (long) given[1]);
                  case "read" -> {
                    reads++;
                    yield held.read((long) given[0], (int) given[1]);
                  }
                  default -> throw new AssertionError(method);
                });
  }

  @Override
  public void refetch(long verdict) {
    throw new AssertionError("no chunk is damaged");
  }

  @Override
  public void rebuild(IOException cause) {
    throw new AssertionError(cause);
  }
}
