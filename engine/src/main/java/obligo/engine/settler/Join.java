package obligo.engine.settler;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import obligo.model.Batch;
import obligo.model.Prefetch;
import obligo.protocol.Answerer.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * Joins new epochs with the batches that wait for them. An epoch costs by its events, its matches
 * and the peers that are told of it, and not by the batches or obligations that wait.
 */
final class Join {
  /** A batch whose asker has no credit leaves once it holds so many matches and gaps. */
  private static final int MOST_UNSENT = 1024;

  private static final int FEW_MEMBERS = 64;

  /** What a hit calls any key of a state. Those of events are called by their groups. */
  private static final int A_STATE = Integer.MAX_VALUE;

  private static final Comparator<Member> AS_ASKED =
      (one, other) -> Long.compare(one.serial, other.serial);

  private final WatchTable watches = new WatchTable();
  private final Sleepers<Member> sleepers = new Sleepers<>();
  private final Set<Watermark> watermarks = new LinkedHashSet<>();

  /** These two may hold members that have left. */
  private final List<Member> members = new ArrayList<>();

  private final List<Member> feeds = new ArrayList<>();

  /** The members that may have an answer to send. */
  private List<Member> awake = new ArrayList<>();

  /** The batches that have put rows off, and so have left. */
  private final List<OpenBatch> overflowed = new ArrayList<>();

  private final NodeStates states;

  private final int mostMatches;

  /** How many matches it has found since it last answered. */
  private int found;

  private int size;
  private int leftInEpoch;
  private long through;
  private long answeredThrough;
  private long serials;

  Join(long through, int mostMatches, NodeStates states) {
    this.mostMatches = mostMatches;
    this.through = through;
    this.states = states;
    answeredThrough = through;
  }

  /** Whether it should answer before it takes more. */
  boolean isFull() {
    return found >= mostMatches;
  }

  /** Whether answers wait for credit. */
  boolean owesAnswers() {
    return !awake.isEmpty();
  }

  /** The last epoch that it has taken. */
  long through() {
    return through;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** It is an error to add a batch that lacks an epoch which the join has passed. */
  void add(OpenBatch batch) {
    if (batch.through() < through) {
      throw new IllegalArgumentException("epoch " + batch.through() + " is before " + through);
    }
    if (leftInEpoch > FEW_MEMBERS + size / 4) {
      // No epoch may come for long, while owners cancel what they have asked.
      leftInEpoch = 0;
      watches.dropExpired();
    }
    if (members.size() > 4 * size) {
      members.removeIf(Member::hasLeft);
    }
    var member = new Member(batch, serials++);
    members.add(member);
    size++;
    batch.member = member;
    if (batch instanceof KeyedBatch keyed) {
      keyed.addWatches(watches, member);
    } else {
      feeds.add(member);
    }
    member.sleep(batch);
  }

  /** Takes the next epochs, which end a segment, and returns how many bundles met a key. */
  int take(Batch epochs, Segment segment) {
    leftInEpoch = 0;
    watches.begin(epochs.epoch());
    for (int row = segment.firstRowFrom(epochs.epoch()); row < segment.size(); row++) {
      if (segment.count(row) > 0) {
        watches.seek(segment.high(row), row);
      }
    }
    states.forEachKeySetIn(epochs.epoch(), high -> watches.seek(high, A_STATE));
    int work = meet(watches.hits(), segment);
    feeds.removeIf(Member::hasLeft);
    for (Member feed : feeds) {
      work += feed.wake().findEvents(segment, segment.to(), mostMatches);
    }
    if (epochs.end() != Batch.End.SEAL || epochs.restate()) {
      members.removeIf(Member::hasLeft);
      for (Member member : members) {
        member.wake().noteReset(epochs.end() == Batch.End.SEAL ? null : segment.gaps().getLast());
      }
    }
    sleepers.wakeThrough(epochs.through(), member -> member.ring(epochs.through()));
    through = epochs.through();
    return work;
  }

  private int meet(LongArrayList hits, Segment segment) {
    int leaving = overflowed.size();
    for (int from = 0; from < hits.size(); from += Prefetch.BUNCH) {
      int end = Math.min(hits.size(), from + Prefetch.BUNCH);
      prefetch(hits.elements(), from, end);
      for (int i = from; i < end; i++) {
        meet((int) (hits.getLong(i) >>> Integer.SIZE), segment, (int) hits.getLong(i));
      }
    }
    for (OpenBatch batch : overflowed.subList(leaving, overflowed.size())) {
      batch.advance(through);
      batch.leaveJoin();
      batch.findStates(segment.to());
    }
    return hits.size();
  }

  private void prefetch(long[] hits, int from, int end) {
    long sum = 0;
    for (int i = from; i < end; i++) {
      sum += watches.member((int) (hits[i] >>> Integer.SIZE)).touch();
    }
    for (int i = from; i < end; i++) {
      int watch = (int) (hits[i] >>> Integer.SIZE);
      if (watches.member(watch).batch instanceof KeyedBatch batch) {
        sum += batch.touch(watches.row(watch));
      }
    }
    Prefetch.keep(sum);
  }

  private void meet(int watch, Segment segment, int group) {
    Member member = watches.member(watch);
    if (member.hasLeft()) {
      watches.expire(watch);
      return;
    }
    var batch = (KeyedBatch) member.wake();
    int row = watches.row(watch);
    if (group == A_STATE) {
      batch.noteKeySet(row);
      return;
    }
    int known = batch.unsent();
    boolean hadOverflowed = batch.unfinished() != null;
    int mayHold = batch.isPatient() ? 0 : known + mostMatches - found;
    if (!batch.meet(row, segment, group, mayHold)) {
      watches.expire(watch);
    }
    found += batch.unsent() - known;
    if (!hadOverflowed && batch.unfinished() != null) {
      overflowed.add(batch);
    }
  }

  /** Sends the answers that are due. Batches with too many matches unsent leave. */
  void answer(Consumer<OpenBatch> stalled) {
    found = 0;
    overflowed.forEach(stalled);
    overflowed.clear();
    if (!awake.isEmpty()) {
      List<Member> woken = awake;
      awake = new ArrayList<>(woken.size());
      // In the order in which they were asked, answers name their batches in fewer bits.
      woken.sort(AS_ASKED);
      long sum = 0;
      for (int i = 0; i < woken.size(); i++) {
        OpenBatch batch = woken.get(i).batch;
        sum += batch != null && batch.hasCredit() ? 1 : 0;
      }
      Prefetch.keep(sum);
      woken.forEach(member -> member.answer(stalled));
    }
    if (answeredThrough < through) {
      answeredThrough = through;
      watermarks.removeIf(watermark -> !watermark.raise(through));
    }
  }

  /** One stay of a batch in the join. Its watches expire when the stay ends. */
  final class Member {
    private final long serial;
    private @Nullable OpenBatch batch;
    private long alarm = -1;
    private boolean isAwake;

    private Member(OpenBatch batch, long serial) {
      this.batch = batch;
      this.serial = serial;
    }

    boolean hasLeft() {
      return batch == null;
    }

    void leave() {
      batch = null;
      size--;
      leftInEpoch++;
      if (alarm - through > OpenBatch.BRIEF_EPOCHS) {
        sleepers.remove(alarm, this);
      }
    }

    private long touch() {
      return batch == null ? 0 : batch.through();
    }

    /** It is an error to call this after the join has moved on to the epoch with the news. */
    private OpenBatch wake() {
      OpenBatch own = Objects.requireNonNull(batch);
      if (!isAwake) {
        isAwake = true;
        awake.add(this);
        own.skipTo(through);
      }
      return own;
    }

    private void ring(long epoch) {
      if (batch != null && alarm <= epoch) {
        var _ = wake();
      }
    }

    private void answer(Consumer<OpenBatch> stalled) {
      isAwake = false;
      OpenBatch own = batch;
      if (own == null) {
        return;
      }
      own.advance(through);
      if (own.hasCredit()) {
        own.answer();
        if (own.hasEnded()) {
          own.leaveJoin();
        } else if (own.hasOverstayed()) {
          own.leaveJoin();
          stalled.accept(own);
        } else {
          sleep(own);
        }
      } else if (own.unsent() < MOST_UNSENT) {
        own.stopFollowing();
        var _ = wake();
      } else {
        own.leaveJoin();
        stalled.accept(own);
      }
    }

    private void sleep(OpenBatch own) {
      Watermark followed = own.beginFollowing();
      if (followed != null) {
        watermarks.add(followed);
      }
      long epoch = own.nextAlarm();
      if (epoch != alarm) {
        if (alarm - through > OpenBatch.BRIEF_EPOCHS) {
          sleepers.remove(alarm, this);
        }
        alarm = epoch;
        sleepers.add(epoch, this);
      }
    }
  }
}
