package obligo.engine.hub;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import obligo.model.Epochs;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;

/**
 * The members of a group, as one route hears them. It passes their gaps and merged coverage on to
 * its <b>readers</b>, which are owners' batches.
 */
final class Group {
  private final Agenda agenda;
  private final MergedCoverage coverage;
  private final Set<RoutedBatch> readers = new LinkedHashSet<>();
  private final long first;
  private long toldLead = -1;
  private boolean hasClosedMember;
  private boolean isAwake;

  /** Each member is asked about the epochs from its own first one on. */
  Group(Agenda agenda, int[] members, long[] firstEpochs) {
    this.agenda = agenda;
    first = Arrays.stream(firstEpochs).min().orElse(0);
    coverage = new MergedCoverage(members, firstEpochs, agenda);
  }

  /** The last epoch that a node's answer tells of. A close tells of its first one. */
  static long reachOf(Answers answers) {
    for (Gap gap : answers.gaps()) {
      if (gap.to() >= Epochs.FOREVER) {
        return gap.from();
      }
    }
    return Math.min(answers.coverage().through(), Epochs.MAX);
  }

  long first() {
    return first;
  }

  Coverage coverage() {
    return coverage.published();
  }

  void addReader(RoutedBatch reader) {
    readers.add(reader);
    if (isUnsettled()) {
      wake();
    }
  }

  void removeReader(RoutedBatch reader) {
    readers.remove(reader);
  }

  boolean hasReaders() {
    return !readers.isEmpty();
  }

  /** The epoch through which some of the members have all answered, or an earlier one. */
  long leastOf(IntPredicate isAsked) {
    if (hasClosedMember && coverage.hasEnded(isAsked)) {
      return Epochs.FOREVER;
    }
    long least = coverage().through();
    for (Coverage.Late late : coverage().late()) {
      least = isAsked.test(late.node()) ? Math.min(least, late.through()) : least;
    }
    return least;
  }

  void add(Gap gap) {
    hasClosedMember |= gap.to() >= Epochs.FOREVER;
    for (RoutedBatch reader : readers) {
      reader.add(gap);
      agenda.wake(reader);
    }
  }

  /** See {@link MergedCoverage#advance}. */
  void advance(int member, long through, long telling) {
    coverage.advance(member, through, telling);
    wake();
  }

  /** The last epoch that some member has told of. */
  long lead() {
    return coverage.lead();
  }

  /** Has the members that do not soon pass an epoch listed as late. */
  void urge(long epoch) {
    if (coverage.urge(epoch)) {
      wake();
    }
  }

  /** Whether it must publish again even if no member speaks. */
  boolean isUnsettled() {
    return hasReaders() && (coverage.deadlineMs() < Long.MAX_VALUE || coverage.isLed());
  }

  private void wake() {
    if (!isAwake) {
      isAwake = true;
      agenda.wake(this);
    }
  }

  /** Wakes the readers if the coverage has moved, and returns when to be called again. */
  long publish(long nowMs) {
    isAwake = false;
    if (coverage.publish(nowMs, agenda.horizon(nowMs)) || coverage.lead() > toldLead) {
      toldLead = coverage.lead();
      long reach = Math.max(toldLead, coverage.published().through());
      for (RoutedBatch reader : readers) {
        if (reader.due() <= reach) {
          agenda.wake(reader);
        }
      }
    }
    return coverage.deadlineMs();
  }
}
