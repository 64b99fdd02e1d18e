package obligo.engine.hub;

import java.util.LinkedHashSet;
import java.util.Set;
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
  private boolean isAwake;

  /** The members are asked about the epochs from {@code first} on. */
  Group(Agenda agenda, int[] members, long first) {
    this.agenda = agenda;
    this.first = first;
    coverage = new MergedCoverage(members, first - 1);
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
  }

  void removeReader(RoutedBatch reader) {
    readers.remove(reader);
  }

  boolean hasReaders() {
    return !readers.isEmpty();
  }

  void add(Gap gap) {
    for (RoutedBatch reader : readers) {
      reader.add(gap);
      agenda.wake(reader);
    }
  }

  /** See {@link MergedCoverage#advance}. */
  void advance(int member, long through, long telling) {
    coverage.advance(member, through, telling);
    agenda.noteEpoch(through);
    if (!isAwake) {
      isAwake = true;
      agenda.wake(this);
    }
  }

  /** Wakes the readers if the coverage has moved, and returns when to be called again. */
  long publish(long nowMs) {
    isAwake = false;
    if (coverage.publish(nowMs)) {
      long through = coverage.published().through();
      for (RoutedBatch reader : readers) {
        if (reader.due() <= through) {
          agenda.wake(reader);
        }
      }
    }
    return coverage.deadlineMs();
  }
}
