package obligo.engine.hub;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import obligo.model.Epochs;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import org.jspecify.annotations.Nullable;

/**
 * Some nodes, as one route hears them: their gaps and their merged coverage. Its <b>readers</b> are
 * the {@link Legs} of owners' batches. They see only what it has {@linkplain #publish published},
 * so members may speak while they are being answered.
 */
final class Group {
  /** The few batches that read a group which is not fed. */
  interface OwnReaders {
    /** Has those answered that ask any of these nodes. Null stands for all. */
    void wake(@Nullable BitSet nodes);
  }

  /** How soon it notices that members which held it back have fallen silent. */
  private static final long LOOK_AGAIN_MS = 200;

  /** Where its newest reader has it among its legs. */
  int lastLeg;

  private final Agenda agenda;
  private final MergedCoverage coverage;
  private final List<Gap> gaps = new ArrayList<>(0);
  private final List<Gap> unpublishedGaps = new ArrayList<>(0);
  private final long first;

  // These repeat what every reader looks at in every round, so that it lies in one object.
  private long through;
  private long lead;
  private Laggards laggards = Laggards.NONE;
  private boolean hasGaps;

  private int readers;
  private boolean isAwake;

  /** Its lead before members raised it, if they have since it last published. */
  private long leadBefore = Epochs.FOREVER;

  /** Null for a feed. Nearly all batches read those, so to list them would cost more. */
  private @Nullable OwnReaders ownReaders;

  /** Each member is asked about the epochs from its own first one on. */
  Group(Agenda agenda, int[] members, long[] firstEpochs) {
    this.agenda = agenda;
    first = Arrays.stream(firstEpochs).min().orElse(0);
    coverage = new MergedCoverage(members, firstEpochs, agenda);
    through = first - 1;
    lead = through;
  }

  /** The last epoch that a node's answer tells of. A close tells of its first one. */
  static long reachOf(Answers answers) {
    for (Gap gap : answers.gaps()) {
      if (Closes.isClose(gap)) {
        return gap.from();
      }
    }
    return Math.min(answers.coverage().through(), Epochs.MAX);
  }

  long first() {
    return first;
  }

  /** How far all its members have answered that are not {@link #late}. */
  long through() {
    return through;
  }

  long least() {
    return isInStep() ? through : laggards.all().getFirst().through();
  }

  /** Whether no member is late. */
  boolean isInStep() {
    return laggards.all().isEmpty();
  }

  /** The latest first. */
  List<Coverage.Late> late() {
    return laggards.all();
  }

  /** How far all the members of a leg have answered that are not to be named as late. */
  long commonOf(Legs.Leg leg) {
    return laggards.commonOf(leg, through);
  }

  /** See {@link MergedCoverage#unended}. */
  BitSet unended() {
    return coverage.unended();
  }

  /** Those that this round has published. Every reader takes them in it. */
  List<Gap> gaps() {
    return gaps;
  }

  boolean hasGaps() {
    return hasGaps;
  }

  void forgetGaps() {
    gaps.clear();
    hasGaps = false;
  }

  /** No other batch will read it. */
  void setOwnReaders(OwnReaders own) {
    ownReaders = own;
  }

  void addReader() {
    readers++;
    if (isUnsettled()) {
      wake();
    }
  }

  void removeReader() {
    readers--;
  }

  boolean hasReaders() {
    return readers > 0;
  }

  /** The epoch through which some of the members have all answered, or an earlier one. */
  long leastOf(Legs.Leg leg) {
    return laggards.leastOf(leg, through);
  }

  void add(Gap gap) {
    if (Closes.isClose(gap)) {
      agenda.noteClose(gap);
    } else {
      unpublishedGaps.add(gap);
      wake();
    }
  }

  /** See {@link MergedCoverage#advance}. */
  void advance(int member, long through, long telling) {
    coverage.advance(member, through, telling);
    leadBefore = coverage.lead() > lead ? Math.min(leadBefore, lead) : leadBefore;
    lead = coverage.lead();
    wake();
  }

  /** The last epoch that some member has told of. */
  long lead() {
    return lead;
  }

  /** Has the members that do not soon pass an epoch listed as late. */
  void urge(long epoch) {
    if (epoch > lead) {
      lead = epoch;
      if (coverage.urge(epoch)) {
        wake();
      }
    }
  }

  /** Whether it must publish again even if no member speaks. */
  boolean isUnsettled() {
    return hasReaders()
        && (coverage.deadlineMs() < Long.MAX_VALUE || coverage.isLed() || laggards.areMany());
  }

  private void wake() {
    if (!isAwake) {
      isAwake = true;
      agenda.wake(this);
    }
  }

  /** Brings gaps and coverage up to date, and returns when to be called again. */
  long publish(long nowMs, long present) {
    isAwake = false;
    Coverage before = coverage.published();
    Laggards lateBefore = laggards;
    coverage.publish(nowMs, present);
    through = coverage.published().through();
    if (coverage.takeStragglers(Laggards.MOST_NAMED)) {
      agenda.noteOverload(nowMs);
    }
    laggards =
        Laggards.of(
            coverage.published().late(), node -> agenda.isMoving(node, nowMs), agenda.mostNamed());
    agenda.charge(late().size() / Agenda.LATE_NODES_A_PART);
    BitSet ended = coverage.publishEnds();
    if (hasReaders() && ownReaders == null) {
      notePassedEpochs(before, lateBefore, ended);
    } else if (hasReaders() && ownReaders != null) {
      ownReaders.wake(movedNodes(before, lateBefore, ended));
    }
    leadBefore = Epochs.FOREVER;
    if (!unpublishedGaps.isEmpty()) {
      gaps.addAll(unpublishedGaps);
      unpublishedGaps.clear();
      hasGaps = true;
      agenda.noteGaps(this);
    }
    return Math.min(
        coverage.deadlineMs(), laggards.areMany() ? nowMs + LOOK_AGAIN_MS : Long.MAX_VALUE);
  }

  /** For readers that ask all members. One that is not named moves only with the common epoch. */
  private void notePassedEpochs(Coverage before, Laggards lateBefore, BitSet ended) {
    long commonBefore = lateBefore.commonOfAll(before.through());
    agenda.notePassed(commonBefore, laggards.commonOfAll(through));
    agenda.notePassed(leadBefore, lead);
    agenda.notePassed(ended.isEmpty() ? Epochs.FOREVER : before.least(), Epochs.FOREVER);
    coverage
        .published()
        .forEachFormerlyLate(
            before.late(),
            (was, epoch) -> agenda.notePassed(was.through(), Math.min(epoch, commonBefore)));
  }

  /** The nodes whose readers may have got further, or null for all. */
  private @Nullable BitSet movedNodes(Coverage before, Laggards lateBefore, BitSet ended) {
    boolean isCapped = laggards.areMany() || lateBefore.areMany();
    if (through > before.through()
        || lead > leadBefore
        || (isCapped && laggards.mostNamed() > lateBefore.mostNamed())) {
      return null;
    }
    var moved = new BitSet();
    if (isCapped) {
      // Those that have fallen silent are named now.
      lateBefore.moving().forEach(each -> moved.set(each.node()));
      laggards.moving().forEach(each -> moved.clear(each.node()));
    }
    moved.or(ended);
    coverage
        .published()
        .forEachFormerlyLate(
            before.late(),
            (was, epoch) -> moved.set(was.node(), moved.get(was.node()) || epoch > was.through()));
    return moved;
  }
}
