package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Epochs;
import obligo.planner.Query;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Feed;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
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
final class Rendezvous implements Legs.Leg {
  /** The rows that have been fed, of an index or of a state. */
  interface Store {
    /** Takes a member's rows, which are new until the next join. */
    void take(Matches fed);

    /** Has the new rows meet the linked watches, and the new watches meet all rows. */
    void join(Watches watches);

    /** The heap that the kept rows take, by estimate. */
    long bytes();

    /**
     * May forget the epochs before one, and must forget more if it is too large.
     *
     * @return an epoch from which on it has forgotten nothing
     */
    long trim(long keepFrom, long mostBytes);
  }

  private record FedGroup(Group group, int number) {}

  private static final int SWEEP_EPOCHS = 32;
  private static final int TELLING_EPOCHS = 4;

  private final Store store;
  private final Agenda agenda;
  private final Peers peers;
  private final Feed feed;
  private final long lastEpoch;
  private final Map<Integer, Feeder> feeders = new LinkedHashMap<>();

  /** By the number of their members. */
  private @Nullable FedGroup[] groups = {};

  private final Watches watches = new Watches();
  private final GapSet gaps = new GapSet();
  private @Nullable RoutedBatch lastReader;
  private long first;
  private long latestStart;

  /** The last epoch that any row reads which it has taken. */
  private long lastRead = -1;

  private boolean isWindingUp;
  private long sweepFrom = Long.MIN_VALUE;
  private long epochsFed;
  private long rowsFed;
  private long rowsToBegin;

  private int readers;
  private boolean isCramped;

  /** Members feed it through {@code lastEpoch}, which may be {@link Epochs#FOREVER}. */
  Rendezvous(Peers peers, Agenda agenda, Feed feed, long lastEpoch) {
    this.lastEpoch = lastEpoch;
    this.peers = peers;
    this.agenda = agenda;
    this.feed = feed;
    store =
        feed.queries().getFirst() instanceof Query.Events
            ? new FedEvents(agenda)
            : new FedStates(agenda);
  }

  /** The heap that a row of a feed takes while it is kept. */
  static int bytesARow(Feed feed) {
    return feed.queries().getFirst() instanceof Query.Events
        ? FedKeys.ENTRY_BYTES
        : FedStates.CHANGE_BYTES;
  }

  /** Has the members that feed nothing yet do so, from this epoch on. */
  void include(Members members, long from) {
    if (members.number >= groups.length) {
      groups = Arrays.copyOf(groups, 2 * members.number + 1);
    }
    if (groups[members.number] != null) {
      return;
    }
    List<Feeder> ofGroup = new ArrayList<>();
    for (int node : members.nodes) {
      ofGroup.add(feeders.computeIfAbsent(node, _ -> new Feeder(node, from)));
    }
    long[] firstEpochs = new long[ofGroup.size()];
    Arrays.fill(firstEpochs, ofGroup.stream().mapToLong(each -> each.from).max().orElse(from));
    var group = new Group(agenda, members.nodes, firstEpochs);
    for (int member = 0; member < ofGroup.size(); member++) {
      ofGroup.get(member).enrol(group, member);
    }
    groups[members.number] = new FedGroup(group, watches.addGroup(group, members));
  }

  /** Whether it has had to forget epochs for want of room. */
  boolean isCramped() {
    return isCramped;
  }

  /** It has all that its members have had from this epoch on. */
  long firstEpoch() {
    return Math.max(first, latestStart);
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

  /** The same without those after one. */
  long epochsFedThrough(long epoch) {
    return feeders.values().stream()
        .mapToLong(each -> Math.max(0, Math.min(each.through, epoch) - each.from + 1))
        .sum();
  }

  boolean haveMostReached(long epoch) {
    return 2 * feeders.values().stream().filter(each -> each.through >= epoch).count()
        > feeders.size();
  }

  /** What feeding has cost so far, in rows. An answer with none costs about as much as one. */
  long rowsFed() {
    return rowsFed;
  }

  /** Those of them that told of each member's first epoch. */
  long rowsToBegin() {
    return rowsToBegin;
  }

  /** Rows for each node and epoch, or NaN while it has been fed too little to tell. */
  double rate() {
    return epochsFed < (long) TELLING_EPOCHS * Math.max(1, feeders.size())
        ? Double.NaN
        : (double) rowsFed / (double) epochsFed;
  }

  boolean isIdle() {
    return readers == 0;
  }

  /**
   * Ends the feeds of the members that have passed every window, lest all go on for as long as one
   * is late. It is an error to offer it anything afterwards.
   */
  void windUp() {
    isWindingUp = true;
    for (Feeder feeder : feeders.values()) {
      if (feeder.through >= lastRead && feeder.through < Epochs.FOREVER) {
        feeder.inquiry.cancel();
        feeder.tellGroups(Epochs.FOREVER);
      }
    }
  }

  void close() {
    feeders.values().forEach(feeder -> feeder.inquiry.cancel());
  }

  /** Takes a row, if it has all that the row's place has had in its window. */
  boolean offer(RoutedBatch batch, int row, Members members, boolean readsFields) {
    FedGroup fed = members.number < groups.length ? groups[members.number] : null;
    long from = batch.rows().from(row);
    if (fed == null
        || batch.rows().to(row) > lastEpoch
        || from < Math.max(first, fed.group.first())) {
      return false;
    }
    if (from <= gaps.lastEpoch() && !batch.equals(lastReader)) {
      lastReader = batch;
      gaps.forEach(batch::add);
    }
    if (!batch.legs().widen(fed.group, from, batch.rows().to(row))) {
      batch.legs().add(fed.group, from, batch.rows().to(row), this);
      readers++;
    }
    lastRead = Math.max(lastRead, batch.rows().to(row));
    watches.add(batch, row, fed.number, readsFields);
    return true;
  }

  @Override
  public boolean asks(int node) {
    return true;
  }

  @Override
  public void release() {
    readers--;
  }

  /** Joins what has come. This must be done before any coverage is published, or it is trimmed. */
  void join() {
    store.join(watches);
    watches.link();
  }

  void trim(long keepFrom, long mostBytes) {
    if (keepFrom >= sweepFrom) {
      sweepFrom = keepFrom + SWEEP_EPOCHS;
      watches.sweepIfAnyIsLate();
    }
    long kept = store.trim(keepFrom, mostBytes);
    isCramped |= kept > Math.max(first, keepFrom);
    if (kept > first) {
      first = kept;
      gaps.forgetBefore(first);
    }
  }

  /** One node's feed. */
  private final class Feeder implements NodeListener {
    private final int node;
    private final long from;
    private final Peers.Inquiry inquiry;
    private final List<Group> ownGroups = new ArrayList<>();

    /** Its place among the members of each of those. */
    private final IntList places = new IntArrayList();

    private long through;
    private long reach;

    Feeder(int node, long from) {
      this.node = node;
      this.from = from;
      latestStart = Math.max(latestStart, from);
      through = from - 1;
      reach = through;
      inquiry = peers.ask(node, feed.toBatch(new int[] {node}, from, lastEpoch), this);
    }

    void enrol(Group group, int member) {
      ownGroups.add(group);
      places.add(member);
      group.advance(member, through, reach);
    }

    @Override
    public void answered(Answers fed) {
      store.take(fed.matches());
      for (int at = 0; through < from && at < fed.matches().size(); at++) {
        rowsToBegin += fed.matches().epoch(at) <= from ? 1 : 0;
      }
      for (Gap gap : fed.gaps()) {
        if (!Closes.isClose(gap)) {
          gaps.add(gap, _ -> {});
          lastReader = null;
        }
        ownGroups.forEach(group -> group.add(gap));
      }
      advance(fed.coverage().through(), Group.reachOf(fed), fed.matches().size());
    }

    @Override
    public void heardSilence(Coverage coverage) {
      advance(coverage.through(), Math.min(coverage.through(), Epochs.MAX), 0);
    }

    private void advance(long covered, long reached, int rows) {
      if (through < from) {
        agenda.rounds().noteLateReply();
      } else if (covered > through) {
        agenda.noteProgressFrom(through);
      }
      rowsFed += Math.max(1, rows);
      epochsFed -= reach;
      reach = Math.min(reached, lastEpoch);
      epochsFed += reach;
      agenda.noteEpoch(node, reach);
      tellGroups(covered);
      agenda.charge(rows);
      // More lanes would only add to such feeds.
      agenda.countSearched(lastEpoch < Epochs.FOREVER || isWindingUp ? 0 : rows);
    }

    private void tellGroups(long covered) {
      through = covered;
      for (int i = 0; i < ownGroups.size(); i++) {
        ownGroups.get(i).advance(places.getInt(i), through, reach);
      }
      agenda.chargeLooks(ownGroups.size());
    }
  }
}
