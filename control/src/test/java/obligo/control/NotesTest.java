package obligo.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;
import obligo.language.LookBacks;
import org.junit.jupiter.api.Test;

/** Many nodes ask for records at once, of a log that commits only when the test says so. */
class NotesTest {
  private static final int NODES = 400;

  private final Queue<Runnable> commits = new ArrayDeque<>();
  private final List<Optional<String>> answers = new ArrayList<>();
  private final List<ControlAnswer> toHubs = new ArrayList<>();
  private ControlState state = new ControlState(Samples.FIRST);
  private final ControlServer server =
      new ControlServer(
          state,
          Samples.ROSTER,
          1,
          0,
          (command, done) ->
              commits.add(
                  () -> {
                    state = state.apply(command);
                    done.accept(state);
                  }));

  NotesTest() {
    report(0, 1, 600, false, false);
    report(1, 1, 600, false, false);
    commit();
    commit();
    toHubs.clear();
  }

  @Test
  void theClosesOfAllNodesShareACommandWithAGrantAndAConfirmation() {
    endAll(JournalEnd.CLOSE);
    report(0, 50, 900, true, false);
    commit();
    commit();

    assertThat(answers).hasSize(NODES).containsOnly(Optional.empty());
    assertThat(state.grantOf(0).limit()).isEqualTo(900);
    assertThat(toHubs.getLast())
        .isInstanceOfSatisfying(
            ControlAnswer.Terms.class, terms -> assertThat(terms.confirmed()).isEqualTo(50));
  }

  @Test
  void soDoALostSiteAndTheEndsOfItsJournals() {
    List<LostProcess> lost = List.of(new LostProcess("a", 0));
    endAll(1);
    server.loseSite("north", lost, answers::add);
    endAll(JournalEnd.RESUMED + 1);
    report(0, 50, 900, false, false);
    commit();
    commit();

    assertThat(answers).hasSize(2 * NODES + 1).containsOnly(Optional.empty());
    assertThat(state.lostProcesses()).isEqualTo(lost);
    assertThat(state.grantOf(0).limit()).isEqualTo(900);
  }

  @Test
  void theyDelayNoChangeOfTheRules() {
    List<Proposal.Outcome> outcomes = new ArrayList<>();
    endAll(JournalEnd.CLOSE);
    server.amend(new Proposal(1, Samples.changeTo("second"), LookBacks.NONE, 0), 0, outcomes::add);
    report(0, 2, 600, false, true);
    report(1, 2, 600, false, true);
    commit();
    commit();

    assertThat(outcomes).containsExactly(new Proposal.Enacted(2, 600));
    assertThat(answers).hasSize(NODES);
  }

  @Test
  void whatIsAskedAgainIsRecordedOnceAndAnsweredEachTime() {
    for (int time = 0; time < 3; time++) {
      endAll(JournalEnd.CLOSE);
    }
    assertThat(answers).isEmpty();
    commit();
    commit();

    assertThat(answers).hasSize(3 * NODES).containsOnly(Optional.empty());
    assertThat(IntStream.range(0, NODES)).allMatch(node -> state.endsOf(node).size() == 1);
  }

  @Test
  void aLogThatDoesNotCommitKeepsOnlySoManyAndRefusesTheRest() {
    int times = ControlServer.MOST_NOTES / NODES + 1;
    for (int time = 0; time < times; time++) {
      endAll(JournalEnd.CLOSE);
    }

    assertThat(answers)
        .hasSize(times * NODES - ControlServer.MOST_NOTES)
        .allMatch(why -> why.orElseThrow().contains("has yet to commit"));
  }

  @Test
  void aLogThatHaltsRefusesThoseThatWait() {
    endAll(JournalEnd.CLOSE);
    server.witnessed("a", new ControlPosition(1, new ChainMark(1_000_000, 0)));
    commit();
    commit();

    assertThat(answers).hasSize(NODES);
    assertThat(answers.getLast().orElseThrow()).contains("It has halted");
    assertThat(state.endsOf(NODES - 1)).isEmpty();
  }

  private void endAll(int loss) {
    for (int node = 0; node < NODES; node++) {
      server.endJournal(new JournalEnd(node, loss, 10), answers::add);
      server.step(0);
    }
  }

  private void report(
      int partition, long commands, long wanted, boolean isFirst, boolean expectsChange) {
    ChainMark grant = state.grantOf(partition).mark();
    var standing = new PartitionStanding(commands, 1, grant, 60, expectsChange, 0, false, 0);
    server.receive(
        new PartitionReport(partition, standing, wanted, isFirst, null, Lineage.NONE),
        0,
        toHubs::add);
    server.step(0);
  }

  private void commit() {
    commits.remove().run();
    server.step(0);
  }
}
