package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.Objects;
import obligo.engine.owner.AskedBatch;
import obligo.engine.owner.SharedRows;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/**
 * What a slab asks of one participant. Most answers bring only coverage that nobody awaits, and
 * those touch no object but this. The rest go to the {@link Inbox}.
 */
final class SlabBatch extends AskedBatch {
  /** An alarm is an offset of an epoch, a stamp of so many bits, and an instance. */
  static final int STAMP_BITS = 8;

  static final int INSTANCE_BITS = Integer.SIZE - STAMP_BITS;

  final Slab slab;
  final int participant;

  /** Its place among its slab's batches. */
  final int number;

  private final Inbox inbox;

  private Peers.@Nullable Inquiry inquiry;

  /** By obligation, the newest link that reads it. */
  private int[] newestReader;

  private long[] alarms;
  private int alarmCount;

  /** No alarm rings before some node answers through this epoch. */
  private long firstAlarm = Long.MAX_VALUE;

  /** Null unless some instance waits for a node that is behind the others. */
  private @Nullable LateAlarms lateAlarms;

  SlabBatch(Slab slab, Inbox inbox, int participant, Obligations empty, int expectedRows) {
    super(empty, slab.kept);
    empty.setDeclinable();
    this.slab = slab;
    this.inbox = inbox;
    this.participant = participant;
    empty.reserve(expectedRows);
    newestReader = new int[expectedRows];
    alarms = new long[expectedRows];
    number = slab.addBatch(this);
  }

  /** Returns the new row. It is an error once the batch is sent. */
  int add(
      int[] place,
      Question question,
      KeyDigest key,
      Values arguments,
      long from,
      long to,
      boolean isDueAtEnd) {
    int row =
        SharedRows.append(obligations(), place, question, key, arguments, from, to, isDueAtEnd);
    if (row == newestReader.length) {
      newestReader = IntArrays.grow(newestReader, row + 1);
    }
    newestReader[row] = Slab.NONE;
    return row;
  }

  /** Makes a new link read this row. */
  void link(int link, int row) {
    slab.setSource(link, number, row, newestReader[row]);
    newestReader[row] = link;
  }

  void send(Peers peers) {

    inquiry = peers.ask(participant, obligations(), this);
  }

  void cancel() {
    inbox.effects.run(Objects.requireNonNull(inquiry)::cancel);
  }

  int newestReader(int row) {
    return newestReader[row];
  }

  /**
   * Has a link's instance woken when a node answers for this epoch or a later one that it reads.
   */
  void setAlarm(long epoch, int link, int stamp) {
    if (through() >= epoch) {
      lateAlarms = lateAlarms == null ? new LateAlarms(this) : lateAlarms;
      lateAlarms.set(epoch, link, stamp);
      return;
    }
    int instance = slab.instanceOf(link);
    if (alarmCount == alarms.length) {
      alarms = LongArrays.grow(alarms, alarmCount + 1);
    }
    int offset = slab.offsetOf(epoch);
    alarms[alarmCount++] = ((long) offset << STAMP_BITS | stamp) << INSTANCE_BITS | instance;
    firstAlarm = Math.min(firstAlarm, slab.epochAt(offset));
  }

  @Override
  public void answered(Answers answers) {
    inbox.add(this, answers.matches());
    noteCoverage(answers);
    if (!answers.gaps().isEmpty()) {
      noteGaps(answers.gaps());
    }
    checkAlarms();
  }

  @Override
  public void heardSilence(Coverage coverage) {
    super.heardSilence(coverage);
    checkAlarms();
  }

  private void checkAlarms() {
    if (through() >= firstAlarm || lateAlarms != null) {
      inbox.addRinging(this);
    }
  }

  /** How many alarms {@link #ring} will look at. */
  int alarmsDue() {
    return through() < firstAlarm ? 0 : alarmCount;
  }

  /** Reads what {@link #ring} will: see {@link obligo.model.Prefetch}. */
  long prefetch() {
    return alarms.length + slab.prefetch();
  }

  /** Wakes the instances whose alarms are due, and drops those of instances that have left. */
  void ring() {
    if (lateAlarms != null && lateAlarms.ring()) {
      lateAlarms = null;
    }
    if (through() < firstAlarm) {
      return;
    }
    int through = slab.offsetOf(through());
    int first = Integer.MAX_VALUE;
    int kept = 0;
    for (int i = 0; i < alarmCount; i++) {
      long alarm = alarms[i];
      int instance = (int) alarm & ((1 << INSTANCE_BITS) - 1);
      int offset = (int) (alarm >> Integer.SIZE);
      if (slab.isOpen(instance) && offset <= through) {
        slab.ring(instance, (int) alarm >>> INSTANCE_BITS);
      } else if (slab.isOpen(instance)) {
        alarms[kept++] = alarm;
        first = Math.min(first, offset);
      }
    }
    alarmCount = kept;
    firstAlarm = kept == 0 ? Long.MAX_VALUE : slab.epochAt(first);
  }

  private void noteGaps(List<Gap> gaps) {
    // One window with no end brings a batch the closes of a whole group, which few rows reach.
    long first = gaps.stream().mapToLong(Gap::from).min().orElseThrow();
    long last = gaps.stream().mapToLong(Gap::to).max().orElseThrow();
    for (int row = 0; row < obligations().size(); row++) {
      if (obligations().to(row) < first || obligations().from(row) > last) {
        continue;
      }
      for (Gap gap : gaps) {
        if (touches(gap, row)) {
          dropOutlooks(row);
          break;
        }
      }
    }
  }

  @Override
  public void voided() {
    // Matches that are still in the inbox would be kept, and then come again.
    inbox.open();
    super.voided();
    lateAlarms = null;
    for (int row = 0; row < obligations().size(); row++) {
      dropOutlooks(row);
      for (int link = newestReader[row]; link != Slab.NONE; link = slab.earlierReader(link)) {
        slab.forgetTotal(link);
      }
    }
  }

  private void dropOutlooks(int row) {
    for (int link = newestReader[row]; link != Slab.NONE; link = slab.earlierReader(link)) {
      int instance = slab.instanceOf(link);
      if (slab.isOpen(instance)) {
        slab.wakeForTheEvaluator(instance);
      }
    }
  }
}
