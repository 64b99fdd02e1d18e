package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.engine.join.Run;
import obligo.engine.join.Watches;
import obligo.model.Epochs;
import obligo.protocol.Answers;
import obligo.protocol.Feed;
import obligo.protocol.Gap;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/**
 * Joins obligations with what nodes feed to this hub of one index or state, whichever comes first,
 * so that no node is asked about any one of them. A node feeds it once, for all the groups that it
 * is in.
 *
 * <p>Each fed row meets each obligation once: a new obligation is answered from the rows that are
 * kept, and a new row goes to the obligations that wait. Members need not keep step for that. A
 * late one only keeps obligations waiting, and is named in their coverage.
 */
final class Rendezvous {
  /** The rows that have been fed, of an index or of a state. */
  interface Store {
    /** Turns a member's answer into rows. */
    void unpack(Answers fed, Run.Builder rows);

    /** The first word of the rows that an obligation with this key could match. */
    long filedHigh(long keyHigh);

    /** Whether a new run has rows that concern every obligation, whatever its key. */
    boolean concernsAll(Run run);

    /** Finds what a new run has for an obligation. */
    void meet(RoutedBatch batch, int row, Run run);

    void keep(Run run);

    /** Finds what has been kept for some obligations. */
    void lookUp(RoutedBatch batch, IntList rows);

    /** The heap that the kept rows take, by estimate. */
    long bytes();

    /**
     * May forget the epochs before one, and must forget more if it is too large.
     *
     * @return an epoch from which on it has forgotten nothing
     */
    long trim(long keepFrom, long mostBytes);
  }

  private final Store store;
  private final Agenda agenda;
  private final Peers peers;
  private final Feed feed;
  private final Map<Integer, Feeder> feeders = new LinkedHashMap<>();
  private final Map<IntList, Group> groups = new HashMap<>();
  private final Watches watches = new Watches();
  private final GapSet gaps = new GapSet();
  private final Run.Builder fresh = new Run.Builder();
  private long first;
  private long epochsFed;
  private long rowsFed;

  private int readers;
  private boolean isCramped;

  Rendezvous(Peers peers, Agenda agenda, Feed feed, Store store) {
    this.peers = peers;
    this.agenda = agenda;
    this.feed = feed;
    this.store = store;
  }

  /** A group as it is fed. Members that feed nothing yet are asked to, from this epoch on. */
  Group groupOf(int[] members, long from) {
    return groups.computeIfAbsent(
        IntList.of(members),
        _ -> {
          List<Feeder> ofGroup = new ArrayList<>();
          for (int node : members) {
            ofGroup.add(feeders.computeIfAbsent(node, _ -> new Feeder(node, from)));
          }
          long[] firstEpochs = new long[members.length];
          Arrays.fill(
              firstEpochs, ofGroup.stream().mapToLong(each -> each.from).max().orElse(from));
          var group = new Group(agenda, members, firstEpochs);
          for (int member = 0; member < members.length; member++) {
            ofGroup.get(member).enrol(group, member);
          }
          return group;
        });
  }

  /** Whether it has all that a group's members have had from an epoch on. */
  boolean serves(Group group, long from) {
    return from >= Math.max(first, group.first());
  }

  /** Whether it has had to forget epochs for want of room. */
  boolean isCramped() {
    return isCramped;
  }

  long bytes() {
    return store.bytes();
  }

  int feeders() {
    return feeders.size();
  }

  /** How many epochs have been fed, by all nodes together. */
  long epochsFed() {
    return epochsFed;
  }

  /** What feeding has cost so far, in rows. An answer with none costs about as much as one. */
  long rowsFed() {
    return rowsFed;
  }

  boolean isIdle() {
    return readers == 0;
  }

  void close() {
    feeders.values().forEach(feeder -> feeder.inquiry.cancel());
  }

  void add(RoutedBatch batch, Group group, IntList rows) {
    store.lookUp(batch, rows);
    gaps.forEach(batch::add);
    var reader = new Reader(batch, group);
    readers++;
    long from = Epochs.FOREVER;
    long to = -1;
    for (int i = 0; i < rows.size(); i++) {
      int row = rows.getInt(i);
      from = Math.min(from, batch.rows().from(row));
      to = Math.max(to, batch.rows().to(row));
      if (reader.wants(row)) {
        watches.add(store.filedHigh(batch.rows().keyHigh(row)), reader, row);
      }
    }
    batch
        .legs()
        .add(
            group,
            from,
            to,
            _ -> true,
            () -> {
              reader.batch = null;
              readers--;
            });
    agenda.charge(rows.size());
  }

  /** Joins the rows that have come. This must be done before their coverage is published. */
  void join() {
    if (fresh.size() > 0) {
      Run run = fresh.build();
      agenda.charge(store.concernsAll(run) ? watches.meetAll(run) : watches.probe(run));
      store.keep(run);
    }
  }

  void trim(long keepFrom, long mostBytes) {
    long kept = store.trim(keepFrom, mostBytes);
    isCramped |= kept > Math.max(0, keepFrom);
    if (kept > first) {
      first = kept;
      gaps.forgetBefore(first);
    }
  }

  /** One node's feed. */
  private final class Feeder implements NodeListener {
    private final long from;
    private final Peers.Inquiry inquiry;
    private final List<Group> ownGroups = new ArrayList<>();

    /** Its place among the members of each of those. */
    private final IntList places = new IntArrayList();

    private long through;
    private long reach;

    Feeder(int node, long from) {
      this.from = from;
      through = from - 1;
      reach = through;
      inquiry = peers.ask(node, feed.toBatch(new int[] {node}, from), this);
    }

    void enrol(Group group, int member) {
      ownGroups.add(group);
      places.add(member);
      group.advance(member, through, reach);
    }

    @Override
    public void answered(Answers fed) {
      store.unpack(fed, fresh);
      for (Gap gap : fed.gaps()) {
        gaps.add(gap, _ -> {});
        ownGroups.forEach(group -> group.add(gap));
      }
      rowsFed += Math.max(1, fed.matches().size());
      epochsFed += Group.reachOf(fed) - reach;
      through = fed.coverage().through();
      reach = Group.reachOf(fed);
      agenda.noteEpoch(reach);
      for (int i = 0; i < ownGroups.size(); i++) {
        ownGroups.get(i).advance(places.getInt(i), through, reach);
      }
      agenda.charge(1L + fed.matches().size());
    }
  }

  private final class Reader implements Watches.Watcher {
    private final Group group;
    private @Nullable RoutedBatch batch;

    Reader(RoutedBatch batch, Group group) {
      this.batch = batch;
      this.group = group;
    }

    @Override
    public boolean wants(int row) {
      return batch != null && batch.findings().wants(row, group.least() + 1);
    }

    @Override
    public long touch(int row) {
      return batch == null ? 0 : batch.findings().touch(row);
    }

    @Override
    public void meet(int row, Run run) {
      RoutedBatch waiting = requireNonNull(batch);
      store.meet(waiting, row, run);
      agenda.wake(waiting);
    }
  }
}
