package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import obligo.engine.join.Run;
import obligo.engine.join.Watches;
import org.jspecify.annotations.Nullable;

/**
 * Joins consecutive epochs with the batches that wait for them. One join follows the present, and
 * another serves a {@link Scan} of the past. An epoch costs by its events and by the answers that
 * it causes, and not by the obligations that wait.
 */
final class Join {
  /** A batch whose asker has no credit leaves once it holds so many matches and gaps. */
  private static final int MOST_UNSENT = 1024;

  private final Watches watches = new Watches();
  private final Map<OpenBatch, Member> members = new LinkedHashMap<>();
  private final Set<OpenBatch> feeds = new LinkedHashSet<>();
  private final NavigableSet<Member> sleepers =
      new TreeSet<>(
          Comparator.<Member>comparingLong(member -> member.due)
              .thenComparingLong(member -> member.serial));

  /** The members that may have an answer to send. */
  private List<Member> awake = new ArrayList<>();

  /** The members that are due in the very next epoch, as most are. They need no sorting. */
  private final List<Member> dueNext = new ArrayList<>();

  /** The batches that have put rows off, and so have left or are about to. */
  private final List<OpenBatch> overflowed = new ArrayList<>();

  private final int mostMatches;

  /** How many matches it has found since it last answered. */
  private int found;

  private long through;
  private long serials;

  Join(long through, int mostMatches) {
    this.mostMatches = mostMatches;
    this.through = through;
  }

  /** Whether it should answer before it takes more. */
  boolean isFull() {
    return found >= mostMatches;
  }

  /** The last epoch that it has taken. */
  long through() {
    return through;
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  /** It is an error to add a batch that lacks an epoch which the join has passed. */
  void add(OpenBatch batch) {
    if (batch.through() < through) {
      throw new IllegalArgumentException("epoch " + batch.through() + " is before " + through);
    }
    var member = new Member(batch, serials++);
    members.put(batch, member);
    if (batch instanceof KeyedBatch keyed) {
      for (int row = 0; row < keyed.size(); row++) {
        if (keyed.wantsEvents(row, through + 1)) {
          watches.add(keyed.filedHigh(row), keyed.prefixBits(row), member, row);
        }
      }
    } else {
      feeds.add(batch);
    }
    member.sleepUntil(batch.due());
  }

  void remove(OpenBatch batch) {
    Member member = members.remove(batch);
    if (member != null) {
      sleepers.remove(member);
      feeds.remove(batch);
      member.batch = null;
    }
  }

  /** Takes the next epochs, and returns how many obligations met an event. */
  int take(Run run) {
    int leaving = overflowed.size();
    int met = watches.probe(run);
    for (OpenBatch batch : overflowed.subList(leaving, overflowed.size())) {
      batch.advance(through);
      remove(batch);
    }
    for (OpenBatch feed : feeds) {
      met += feed.findEvents(run, mostMatches);
    }
    if (!run.span().gaps().isEmpty()) {
      members.forEach(
          (batch, member) -> {
            batch.noteGaps(run);
            member.wake();
          });
    }
    through = run.span().to();
    dueNext.forEach(Member::wake);
    dueNext.clear();
    while (!sleepers.isEmpty() && sleepers.first().due <= through) {
      sleepers.removeFirst().wake();
    }
    return met;
  }

  /** The last epoch that any member needs. */
  long lastWanted() {
    return members.keySet().stream()
        .mapToLong(batch -> batch.findings().lastEpoch())
        .max()
        .orElse(-1);
  }

  /** Passes over the epochs that no member needs, but not over one after a limit. */
  void skipUnwanted(long limit) {
    long needless = limit;
    for (OpenBatch batch : members.keySet()) {
      needless = Math.min(needless, batch.through());
    }
    through = Math.max(through, needless);
  }

  /** Sends the answers that are due. Batches with too many matches unsent leave. */
  void answer(Consumer<OpenBatch> stalled) {
    found = 0;
    overflowed.forEach(stalled);
    overflowed.clear();
    if (awake.isEmpty()) {
      return;
    }
    List<Member> woken = awake;
    awake = new ArrayList<>();
    // In the order in which they were asked, answers name their batches in fewer bits.
    woken.sort(Comparator.comparingLong(member -> member.serial));
    for (Member member : woken) {
      member.isAwake = false;
      OpenBatch batch = member.batch;
      if (batch == null) {
        continue;
      }
      batch.advance(through);
      if (batch.hasCredit()) {
        batch.answer();
        if (batch.hasEnded()) {
          remove(batch);
        } else {
          member.sleepUntil(batch.due());
        }
      } else if (batch.findings().size() < MOST_UNSENT) {
        member.wake();
      } else {
        remove(batch);
        stalled.accept(batch);
      }
    }
  }

  /** Gives up all its batches, each searched through the join's last epoch. */
  void handOver(Consumer<OpenBatch> successor) {
    for (OpenBatch batch : List.copyOf(members.keySet())) {
      batch.advance(through);
      remove(batch);
      successor.accept(batch);
    }
  }

  /** One stay of a batch in the join. Its watches expire when the stay ends. */
  private final class Member implements Watches.Watcher {
    private final long serial;
    private @Nullable OpenBatch batch;
    private long due = -1;
    private boolean isAwake;

    Member(OpenBatch batch, long serial) {
      this.batch = batch;
      this.serial = serial;
    }

    @Override
    public boolean wants(int row) {
      return batch instanceof KeyedBatch keyed && keyed.wantsEvents(row, through + 1);
    }

    @Override
    public long touch(int row) {
      return batch == null ? 0 : batch.findings().touch(row);
    }

    @Override
    public void meet(int row, Run run) {
      meet(row, run, KeyedBatch.ANY_KEY);
    }

    @Override
    public void meet(int row, Run run, int start) {
      var keyed = (KeyedBatch) requireNonNull(batch);
      if (found < mostMatches && !keyed.isPatient()) {
        found -= keyed.findings().size();
        keyed.match(row, run, start);
        found += keyed.findings().size();
        wake();
        return;
      } else if (keyed.unfinished() == null) {
        overflowed.add(keyed);
      }
      keyed.putOff(row, run, start);
    }

    void wake() {
      if (!isAwake) {
        isAwake = true;
        awake.add(this);
      }
    }

    void sleepUntil(long epoch) {
      if (epoch == due) {
        return;
      }
      // The epoch changes only once the last one has passed, so the member is in neither list.
      due = epoch;
      if (epoch <= through + 1) {
        dueNext.add(this);
      } else {
        sleepers.add(this);
      }
    }
  }
}
