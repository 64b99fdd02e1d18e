package obligo.testbed.bench.drive;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import obligo.client.Ledger;
import obligo.language.RuleSet;
import obligo.model.VerdictSink;
import obligo.testbed.bench.check.Assessment;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Schedule;
import org.jspecify.annotations.Nullable;

/** What a {@link Driver} plays: where its batches come from, and how its verdicts are checked. */
public interface Workload {
  /** How a report names a workload. A folder has no stated rate or seed. */
  record Description(
      String workload, int nodes, @Nullable Integer rate, int rules, @Nullable Long seed) {}

  /** A workload that is being played, with the verdicts that have come. */
  interface Playback {
    /** The source of one node's epochs, which may start threads of its own. */
    Feeder.Source sourceOf(int node, Ledger ledger, Crew crew);

    /** Takes the verdicts of all subscribers. */
    VerdictSink sink();

    /** How the verdicts stand when this epoch has begun. */
    Findings findingsAt(long epoch);

    /** The longest delay since this was last asked, if delays are known during the run. */
    OptionalLong takeWorstDelay();

    /** Asked when all ledgers have closed, and no verdict has come for some seconds. */
    boolean isComplete();

    /** Of the verdicts that were checked as they came. */
    Assessment assessment();

    /** Those that were not, as an encoded {@link obligo.testbed.bench.check.VerdictRecord}. */
    byte @Nullable [] unchecked();
  }

  RuleSet rules();

  Phases phases();

  Description description();

  /** Does whatever must be done before the start, however long that takes. */
  default void prepare(Assignment assignment) throws IOException {}

  /** {@code named} are the nodes by which delays are split. */
  Playback play(Assignment assignment, List<String> named, Schedule schedule);
}
