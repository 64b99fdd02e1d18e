package obligo.testbed.simulator;

import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualWorkers;
import obligo.cli.traffic.Sites;
import obligo.engine.LaneHost;
import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.durable.rows.Durability;
import obligo.engine.parallel.Workers;
import obligo.engine.paths.PathMeter;
import obligo.engine.paths.WorkPath;
import obligo.engine.session.SessionMeter;
import obligo.formats.ByteReader;
import obligo.model.Layout;
import obligo.protocol.Obligations;
import obligo.state.MemoryScratch;
import obligo.state.Scratch;
import obligo.testbed.oracle.Dice;
import obligo.transport.Address;
import org.jspecify.annotations.Nullable;

/** The links, disks and clocks of a simulated cluster that is spread over sites. */
final class Network implements Conditions {
  /** Earlier seeds run as they did before nodes had workers. */
  static final long FIRST_SEED_WITH_WORKERS = 10_000_000_000L;

  private static final int STRAGGLER_MS = 8_000;
  private static final int LANES_LAST_MS = 3_000;
  private static final int CONTROL_LOG = -1;
  private static final long COMMIT_ACROSS_SITES_MS = 50;

  // The flags of a packet, as the transport writes them.
  private static final int PLAIN_MESSAGE = 0b11010;
  private static final int HAS_GENERATION = 0b100;

  private final Sites sites;
  private final Weather weather;
  private final Budget budget;
  private final Capacity capacity;
  private final Dice dice;
  private final List<Fault.Partition> partitions = new ArrayList<>();
  private final List<Fault.Garble> garbles = new ArrayList<>();
  private final List<Fault.FarAway> farAway = new ArrayList<>();
  private final List<Violation> lateMatches = new ArrayList<>();
  private long durableAgeEpochs;
  private int prefixBits = Durability.USUAL_PREFIX_BITS;
  private int rowsOfAShare = Durability.USUAL_ROWS_OF_A_SHARE;
  private @Nullable CatchUpLimits catchUpLimits;
  private int scratches;
  private OptionalLong seedOfLanes = OptionalLong.empty();
  private Workers workers = Workers.NONE;
  private @Nullable Thresholds thresholds;
  private @Nullable Layout layout;
  private final Set<WorkPath> paths = ConcurrentHashMap.newKeySet();

  Network(Sites sites, Weather weather, Budget budget, Capacity capacity, Dice dice) {
    this.budget = budget;
    this.capacity = capacity;
    this.sites = sites;
    this.weather = weather;
    this.dice = dice;
  }

  void cut(Fault.Partition partition) {
    partitions.add(partition);
  }

  void heal(Fault.Partition partition) {
    partitions.remove(partition);
  }

  void garble(Fault.Garble garble) {
    garbles.add(garble);
  }

  void heal(Fault.Garble garble) {
    garbles.remove(garble);
  }

  void delay(Fault.FarAway far) {
    farAway.add(far);
  }

  void heal(Fault.FarAway far) {
    farAway.remove(far);
  }

  /** One for each match that a monitor has refused. */
  List<Violation> lateMatches() {
    return lateMatches;
  }

  /** It is needed to tell a hub that relays from a node that asks. */
  void watchForRelays(Layout ofTheCluster) {
    layout = ofTheCluster;
  }

  Set<WorkPath> pathsTaken() {
    return Set.copyOf(paths);
  }

  @Override
  public PathMeter pathMeter() {
    return paths::add;
  }

  @Override
  public SessionMeter listenerOf(Address seat) {
    return new SessionMeter() {
      @Override
      public void wroteObligations(Obligations batch, boolean isToAHub, int bytes) {
        if (isToAHub && layout != null && layout.isHub(seat.participant())) {
          paths.add(WorkPath.RELAYS);
        }
      }

      @Override
      public void lateMatch(String what) {
        lateMatches.add(new Violation(Invariant.WATERMARKS_ARE_KEPT, "at " + seat + ", " + what));
      }
    };
  }

  @Override
  public Budget budget() {
    return budget;
  }

  /** A failure takes a partition about as long as three units of work take a monitor. */
  @Override
  public long nanosPerFailure() {
    return (long) (3 * capacity.nanosPerWork());
  }

  @Override
  public Capacity capacityOf(Address seat) {
    return capacity;
  }

  /** Random traces are small, so these workers help however little there is to do. */
  static Workers workersFor(long seed) {
    return seed < FIRST_SEED_WITH_WORKERS ? Workers.NONE : new VirtualWorkers(4, 0);
  }

  Network with(Workers ofEachNode) {
    workers = ofEachNode;
    return this;
  }

  @Override
  public Workers workersOf(Address seat) {
    return workers;
  }

  @Override
  public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    if (isCut(from.participant(), to.participant()) || dice.chance(weather.loss())) {
      return;
    }
    if (!garbles.isEmpty() && garbles.contains(new Fault.Garble(to.participant()))) {
      makeUnreadable(packet);
    }
    scatter(delayMs(from.participant(), to.participant()), arriveAfterMs);
  }

  /** The control log is in the site of the last hub, and outside every side that is cut off. */
  @Override
  public void carryControl(Address hub, boolean isReport, LongConsumer arriveAfterMs) {
    int own = hub.participant();
    if ((isReport ? isCut(own, CONTROL_LOG) : isCut(CONTROL_LOG, own))
        || dice.chance(weather.loss())) {
      return;
    }
    scatter(sites.delayMs(own, sites.ofParticipant().size() - 1), arriveAfterMs);
  }

  @Override
  public long controlCommitMs() {
    return COMMIT_ACROSS_SITES_MS + dice.between(0, weather.slowDiskMs());
  }

  private void scatter(long delayMs, LongConsumer arriveAfterMs) {
    for (int copies = dice.chance(weather.repeats()) ? 2 : 1; copies > 0; copies--) {
      int extraMs = dice.chance(weather.stragglers()) ? STRAGGLER_MS : weather.jitterMs();
      arriveAfterMs.accept(delayMs + dice.between(0, extraMs));
    }
  }

  /**
   * Gives a packet's message a first byte that none has. A packet that is not just a header and the
   * end of a message is left alone, and no message of these runs is longer than a packet.
   */
  private static void makeUnreadable(byte[] packet) {
    var in = new ByteReader(packet);
    int flags = in.readByte();
    if ((flags & ~HAS_GENERATION) == PLAIN_MESSAGE) {
      for (int numbers = flags == PLAIN_MESSAGE ? 3 : 4; numbers > 0; numbers--) {
        var _ = in.readVarint();
      }
      // The digest of what was taken, the segment's number, and the digest that it follows.
      var _ = in.readRaw(Integer.BYTES);
      var _ = in.readZigzag();
      var _ = in.readRaw(Integer.BYTES);
      if (in.hasMore()) {
        packet[packet.length - in.remaining()] = -1;
      }
    }
  }

  private long delayMs(int from, int to) {
    Skew skew = weather.skew();
    long delayMs = skew.isNone() ? sites.delayMs(from, to) : skew.linksMs().get(from).get(to);
    for (Fault.FarAway far : farAway) {
      delayMs += far.participant() == from || far.participant() == to ? far.byMs() : 0;
    }
    return delayMs;
  }

  private boolean isCut(int from, int to) {
    for (Fault.Partition partition : partitions) {
      boolean leaves = partition.side().contains(from);
      if (leaves != partition.side().contains(to) && (leaves || !partition.oneWay())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long commitMs(int hub, byte[] command) {
    return (long) Sites.COMMIT_MS + dice.between(0, weather.slowDiskMs());
  }

  @Override
  public long checkpointMs(int node, byte[] checkpoint) {
    return (long) Sites.SAVE_MS + dice.between(0, weather.slowDiskMs());
  }

  @Override
  public long storeCommitMs() {
    return (long) Sites.SAVE_MS + dice.between(0, weather.slowDiskMs());
  }

  /** Random rules are short, so at the usual age none of their instances would reach the store. */
  @Override
  public long durableAgeEpochs() {
    if (durableAgeEpochs == 0) {
      durableAgeEpochs = dice.oneOf(1L, 2L, 3L, Durability.USUAL_AGE_EPOCHS);
    }
    return durableAgeEpochs;
  }

  /** Random groups are small, so as a rule none would have keepers. */
  @Override
  public int fewNodes() {
    if (thresholds != null) {
      return thresholds.fewNodes();
    }
    return durableAgeEpochs() <= 2 ? (int) durableAgeEpochs() : Durability.USUAL_FEW_NODES;
  }

  /** In place of those that it would draw. */
  void use(Thresholds given, long seed) {
    thresholds = given;
    durableAgeEpochs = given.ageEpochs();
    catchUpLimits = given.catchUpLimits();
    workers = workersFor(given.hasWorkers() ? FIRST_SEED_WITH_WORKERS : 0);
    seedOfLanes = given.hasLanes() ? OptionalLong.of(seed) : OptionalLong.empty();
  }

  @Override
  public int weightOfAPiece() {
    return thresholds == null ? Durability.USUAL_WEIGHT_OF_A_PIECE : thresholds.weightOfAPiece();
  }

  /** Random keys are few, so no prefix would match falsely, and no share be divided. */
  void varyTheStores(Dice own) {
    prefixBits = own.oneOf(1, 3, Durability.USUAL_PREFIX_BITS);
    rowsOfAShare =
        own.oneOf(1, 4, 16, Durability.USUAL_ROWS_OF_A_SHARE, Durability.USUAL_ROWS_OF_A_SHARE);
  }

  /** Random traces are small, so no hub would need lanes. */
  void varyTheLanes(long seed) {
    seedOfLanes = OptionalLong.of(seed);
  }

  /** Hubs that disagree are the worst case, though real ones do so only for a moment. */
  @Override
  public int lanesSet(Address hub, long nowMs) {
    if (seedOfLanes.isEmpty()) {
      return LaneHost.AS_NEEDED;
    }
    long draw = Objects.hash(seedOfLanes.getAsLong(), hub.participant(), nowMs / LANES_LAST_MS);
    return new Dice(draw).oneOf(0, 1, 2, 4, 8);
  }

  @Override
  public int prefixBits() {
    return prefixBits;
  }

  @Override
  public int rowsOfAShare() {
    return rowsOfAShare;
  }

  /** With tiny limits, every other monitor has a disk that is full, or soon will be. */
  @Override
  public Scratch scratchOf(int node) {
    long[] rooms = {Long.MAX_VALUE, 0, Long.MAX_VALUE, 2_000};
    var disk =
        new MemoryScratch(
            catchUpLimits().workAStep() == CatchUpLimits.TINY.workAStep()
                ? rooms[scratches++ % rooms.length]
                : Long.MAX_VALUE);
    return content -> {
      Scratch.Words saved = disk.save(content);
      return saved == null ? null : new ReadWords(saved, paths);
    };
  }

  private record ReadWords(Scratch.Words saved, Set<WorkPath> paths) implements Scratch.Words {
    @Override
    public long get(long index) {
      paths.add(WorkPath.INDEX_ON_DISK);
      return saved.get(index);
    }

    @Override
    public void set(long index, long word) {
      saved.set(index, word);
    }

    @Override
    public void release() {
      saved.release();
    }
  }

  /** Random traces are small, so they would never reach the usual limits. */
  @Override
  public CatchUpLimits catchUpLimits() {
    if (catchUpLimits == null) {
      // Small steps cost time, so runs that are timed, which are all calm, do without them.
      boolean isTiny = !weather.equals(Weather.CALM) && dice.chance(0.5);
      catchUpLimits = isTiny ? CatchUpLimits.TINY : CatchUpLimits.USUAL;
      if (!weather.equals(Weather.CALM) && dice.chance(0.25)) {
        catchUpLimits = catchUpLimits.withoutLivePath();
      }
    }
    return catchUpLimits;
  }

  @Override
  public Clock clockOf(Address seat) {
    // A monotonic clock starts anywhere, even on a healthy machine.
    long offsetMs = dice.oneOf(0L, 1L, 1_800_000_000_000L) + dice.below(1_000_000);
    return new Clock(offsetMs, weather.wrongClocks() ? dice.oneOf(0.3, 0.9, 1.0, 1.1, 4.0) : 1);
  }
}
