package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import obligo.engine.owner.AskedBatch;
import obligo.engine.owner.KeptMatches;
import obligo.engine.owner.RunningTotals;
import obligo.engine.owner.SharedRows;
import obligo.engine.paths.WorkPath;
import obligo.planner.Lookup;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/** What a job asks of one participant about one place. It wakes the instances that have news. */
final class JobBatch implements Peers.Listener {
  private static final int NONE = -1;

  final AskedBatch asked;
  final int participant;

  private final Job job;
  private final KeptMatches kept = new KeptMatches();

  private final Alarms alarms = new Alarms();

  /** The instances that read each obligation are chained from the newest back. */
  private final IntArrayList newestReader = new IntArrayList();

  private final IntArrayList earlierReader = new IntArrayList();
  private final IntArrayList readers = new IntArrayList();
  private final IntArrayList slotsOfReaders = new IntArrayList();
  private final BitSet withTotals = new BitSet(0);
  private @Nullable SharedRows unsent;
  private Peers.Inquiry inquiry = () -> {};
  private int openReaders;

  JobBatch(Job job, int participant, int[] nodes, boolean isPatient) {
    this.job = job;
    this.participant = participant;
    asked = new AskedBatch(new Obligations(nodes), kept);
    unsent = new SharedRows(asked.obligations());
    if (isPatient) {
      asked.obligations().setPatient();
    } else {
      asked.obligations().setDeclinable();
    }
  }

  /** Returns the row that the instance is to read. It is an error to call this once it is sent. */
  int add(int instance, Lookup lookup, KeyDigest key, Values arguments, long from, long to) {
    Question question = job.questionOf(lookup);
    int row =
        Objects.requireNonNull(unsent)
            .add(
                asked.obligations().nodes(),
                question,
                key,
                arguments,
                from,
                to,
                lookup.isDueAtEnd());
    if (row == newestReader.size()) {
      newestReader.add(NONE);
    }
    earlierReader.add(newestReader.set(row, readers.size()));
    readers.add(instance);
    slotsOfReaders.add(lookup.slot());
    openReaders++;
    return row;
  }

  long bytes() {
    return asked.bytes() + kept.bytes();
  }

  boolean hasTotals(int row) {
    return withTotals.get(row) || asked.obligations().takesTotals();
  }

  void send(Peers peers) {
    unsent = null;
    if (openReaders > 0) {
      inquiry = peers.ask(participant, asked.obligations(), this);
    }
  }

  /** Has {@link Job#ring} called with this value when any node answers through the epoch. */
  void setAlarm(long epoch, long value) {
    alarms.set(epoch, value);
  }

  /** Notes that a reader has left. The batch is cancelled with the last. */
  void release() {
    if (--openReaders == 0) {
      inquiry.cancel();
    }
  }

  @Override
  public void answered(Answers answers) {
    Coverage before = asked.coverage();
    long bytes = kept.bytes();
    Matches news = answers.matches();
    if (!withTotals.isEmpty()
        && job.stopsIfOutgrown(bytes + kept.bytesOf(news.size()), () -> bytesOfTotalsWith(news))) {
      return;
    }
    asked.answered(answers);
    if (kept.areWorthAddingUp(job.fewFacts())
        && kept.addUp(List.of(asked), (_, row) -> totalsOf(row))) {
      job.took(WorkPath.TOTALS);
    }
    job.grow(kept.bytes() - bytes);
    var touched = new BitSet();
    for (int i = 0; i < answers.matches().size(); i++) {
      touched.set(answers.matches().obligation(i));
      if (answers.matches().isDeclined(i)) {
        forEachReader(answers.matches().obligation(i), job::askPatiently);
      }
    }
    if (!answers.gaps().isEmpty()) {
      long from = answers.gaps().stream().mapToLong(Gap::from).min().orElseThrow();
      long to = answers.gaps().stream().mapToLong(Gap::to).max().orElseThrow();
      Obligations all = asked.obligations();
      IntStream.range(0, all.size())
          .filter(row -> all.from(row) <= to && all.to(row) >= from)
          .forEach(touched::set);
    }
    for (int row = touched.nextSetBit(0); row >= 0; row = touched.nextSetBit(row + 1)) {
      forEachReader(row, job::wake);
    }
    alarms.ring(before, answers.coverage(), job::ring);
  }

  private long bytesOfTotalsWith(Matches news) {
    long had = withTotals.stream().mapToLong(row -> asked.matchesOf(row, Integer.MAX_VALUE)).sum();
    return kept.bytesOf(
        had
            + IntStream.range(0, news.size())
                .map(news::obligation)
                .filter(withTotals::get)
                .count());
  }

  /** Null if some reader of a row needs its matches one by one. */
  private @Nullable RunningTotals totalsOf(int row) {
    int least = withTotals.get(row) ? 0 : job.leastMatchesOfATotal();
    if (asked.matchesOf(row, least) < least) {
      return null;
    }
    RunningTotals totals =
        RunningTotals.ofAll(
            IntStream.iterate(newestReader.getInt(row), at -> at != NONE, earlierReader::getInt),
            at -> job.totalsOf(readers.getInt(at), slotsOfReaders.getInt(at)));
    withTotals.set(row, totals != null);
    return totals;
  }

  private void forEachReader(int row, IntConsumer action) {
    for (int at = newestReader.getInt(row); at != NONE; at = earlierReader.getInt(at)) {
      action.accept(readers.getInt(at));
    }
  }

  @Override
  public void voided() {
    asked.voided();
    readers.forEach(job::wake);
  }
}
