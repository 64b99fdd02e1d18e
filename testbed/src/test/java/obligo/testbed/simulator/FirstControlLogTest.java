package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.backtest.Conditions;
import obligo.formats.ByteReader;
import obligo.golden.Golden;
import obligo.language.Rulebook;
import obligo.model.Verdict;
import obligo.testbed.simulator.RestorableCluster.Logged;
import obligo.transport.Address;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/**
 * Two partitions that the release of format level 1 wrote get their control log. The sample has
 * every command of a run with a change of rules under load, one that failed while a hub was away, a
 * cold start, and a change from rest. So its prefixes are all the states in which that run could be
 * stopped.
 */
class FirstControlLogTest implements Conditions {
  private static final Golden LEVEL_ONE = Golden.of("verdict-records.7");
  private static final String RULE =
      "rule paid on s: sale at tills expect eventually[0,%d] paid(id == s.id) at bank\n";
  private static final int EPOCHS = 220;

  @SuppressWarnings("ArrayRecordComponent")
  private record Command(int partition, byte[] bytes) {}

  private final List<Command> commands = storedCommands();

  @Test
  void theOldLogIsReplayedToTheSameVerdictsInTheSameOrder() {
    LEVEL_ONE.pin(
        "two-partitions.txt",
        upgradedAfter(commands.size(), 0).logged().stream()
            .sorted(Comparator.comparingInt(Logged::partition))
            .map(each -> each.node() + " " + each.epoch() + " " + each.verdict() + "\n")
            .collect(Collectors.joining()));
  }

  @Test
  void noVersionAndNoVerdictIsLostWhereverTheOldReleaseWasStopped() {
    List<Integer> commits = commitsOfVersions();
    assertThat(commits).hasSize(4);
    IntStream.rangeClosed(0, commands.size())
        .filter(at -> at % 25 == 0 || commits.stream().anyMatch(it -> Math.abs(it - at) <= 5))
        .forEach(at -> assertWhole(upgradedAfter(at, 0), 1 + (count(commits, at) + 1) / 2));
  }

  /** Only partition 0 has version 3, and the other is still in the attempt that made it. */
  @Test
  void norIfEverythingCrashesInTheMidstOfTheFirstStart() {
    int stoppedAt = commitsOfVersions().get(2);
    for (int crashAfterMs = 5; crashAfterMs < 200; crashAfterMs += 5) {
      assertWhole(upgradedAfter(stoppedAt, crashAfterMs), 3);
    }
  }

  @Override
  public void carryControl(Address hub, boolean isReport, LongConsumer arriveAfterMs) {
    arriveAfterMs.accept(10);
  }

  @Override
  public long controlCommitMs() {
    return 10;
  }

  private static int count(List<Integer> commits, int through) {
    return (int) commits.stream().filter(commit -> commit <= through).count();
  }

  private static void assertWhole(RestorableCluster cluster, int versions) {
    cluster.rest();
    assertThat(cluster.virtual.control().rulebook().version()).isEqualTo(versions);
    cluster.change(RULE.formatted(5));
    cluster.trade(10);
    cluster.rest();

    Rulebook book = cluster.virtual.control().rulebook();
    assertThat(cluster.logged())
        .doesNotHaveDuplicates()
        .allMatch(each -> each.verdict() == rightAt(each.epoch(), book))
        .filteredOn(each -> each.epoch() < EPOCHS)
        .hasSize(2 * EPOCHS);
    assertThat(cluster.claimsThatAllIsLogged()).isTrue();
  }

  private static Verdict rightAt(long epoch, Rulebook book) {
    String text = book.inForceAt(epoch).ruleSet().sources().getFirst().text();
    return text.contains("[0,1]") ? Verdict.BROKEN : Verdict.MET;
  }

  /** After how many commands a partition has one more version. */
  private List<Integer> commitsOfVersions() {
    List<Integer> commits = new ArrayList<>();
    var _ =
        new RestorableCluster(
            RULE.formatted(2),
            this,
            cluster -> {
              for (int done = 1; done <= commands.size(); done++) {
                cluster.replay(commands.get(done - 1).partition, commands.get(done - 1).bytes);
                int versions =
                    cluster.virtual.rulebook(0).version() + cluster.virtual.rulebook(1).version();
                if (versions > commits.size() + 2) {
                  commits.add(done);
                }
              }
              cluster.trade(EPOCHS, 0);
            });
    return commits;
  }

  private RestorableCluster upgradedAfter(int logged, int crashAfterMs) {
    return new RestorableCluster(
        RULE.formatted(2),
        this,
        cluster -> {
          cluster.trade(EPOCHS, 0);
          commands.subList(0, logged).forEach(it -> cluster.replay(it.partition, it.bytes));
          if (crashAfterMs > 0) {
            cluster.start();
            cluster.virtual.runFor(crashAfterMs);
            cluster.virtual.control().stop(/* lastCommandCommits= */ crashAfterMs % 10 == 0);
            cluster.virtual.control().lead(0);
            List.of(0, 1).forEach(till -> cluster.virtual.partitionOf(till).reload());
          }
        });
  }

  private static List<Command> storedCommands() {
    List<Command> stored = new ArrayList<>();
    var in = new ByteReader(LEVEL_ONE.sample("two-partitions-commands", Assertions::fail));
    while (in.hasMore()) {
      stored.add(new Command(in.readInt(), in.readBytes()));
    }
    return stored;
  }
}
