package obligo.backtest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.control.ControlLink;
import obligo.control.Proposal;
import obligo.engine.CannotResume;
import obligo.engine.Fenced;
import obligo.engine.HubMonitor;
import obligo.engine.LaneHost;
import obligo.engine.LaneThread;
import obligo.engine.Monitor;
import obligo.engine.MonitorContext;
import obligo.engine.NodeMonitor;
import obligo.engine.Throttle;
import obligo.engine.Tuning;
import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.durable.rows.Durability;
import obligo.engine.heap.HeapShare;
import obligo.engine.rules.PlanCache;
import obligo.engine.rules.Plans;
import obligo.language.Amendment;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.model.VerdictSink;
import obligo.state.MemoryStateStore;
import obligo.storage.Outcome;
import obligo.storage.Quota;
import obligo.storage.journal.Admission;
import obligo.transport.Address;
import obligo.transport.Relay;
import obligo.transport.Wire;
import obligo.verdicts.Partition;
import obligo.verdicts.PartitionHalted;
import obligo.verdicts.VerdictStateMachine;
import obligo.verdicts.shelf.ShelfSizes;
import org.jspecify.annotations.Nullable;

/**
 * Every participant's monitor, journal and partition, joined up. Given the same calls and the same
 * {@link Conditions}, it does the same every time.
 */
public final class VirtualCluster {

  /** How long a monitor's spare thread takes over a task. */
  private static final int COMPILING_MS = 300;

  /**
   * What a cluster is made of.
   *
   * @param seed gives the monitors their nonces
   * @param parallel whether monitors that are ready at the same moment run on several cores
   */
  public record Plan(RuleSet ruleSet, Layout layout, Tuning tuning, long seed, boolean parallel) {}

  private final Plan plan;
  private final Layout layout;
  private final EpochOffset offset;
  private final VirtualTime time;
  private final Conditions conditions;
  private final SplittableRandom nonces;
  private final Map<Integer, MemoryJournal> journals = new HashMap<>();
  private final List<MemoryPartition> partitions = new ArrayList<>();
  private final VirtualControlLog control;
  private final VirtualStores stores;
  private final @Nullable VirtualMonitor[][] seats;
  private final SequencedSet<VirtualMonitor> ready = new LinkedHashSet<>();
  private final PlanCache plans;
  private boolean localJournals;
  private boolean failsWithoutThePast = true;
  private long checkpoints;
  private final Map<Integer, String> halted = new HashMap<>();
  private boolean failsIfAPartitionHalts = true;

  /** No monitor runs until one is given the {@link #lead}. */
  public VirtualCluster(Plan plan, VirtualTime time, Conditions conditions, VerdictSink sink) {
    this(plan, EpochOffset.NONE, time, conditions, sink);
  }

  /** The same with a later first epoch, at which its journals and its verdicts begin. */
  public VirtualCluster(
      Plan plan, EpochOffset offset, VirtualTime time, Conditions conditions, VerdictSink sink) {
    this.offset = offset;
    this.plan = plan;
    this.layout = plan.layout();
    this.time = time;
    this.conditions = conditions;
    this.plans = new PlanCache(plan.seed(), offset.pastEpochs());
    plans.compileOn(task -> time.after(COMPILING_MS, task));
    this.nonces = new SplittableRandom(plan.seed());
    this.seats = new VirtualMonitor[layout.capacity()][Address.REPLICAS];
    for (int node = 0; node < layout.nodes(); node++) {
      journals.put(node, new MemoryJournal(offset.firstEpoch()));
    }
    Rulebook first = Rulebook.of(plan.ruleSet());
    control = new VirtualControlLog(time, conditions, first, layout);
    control.lead(0);
    stores = new VirtualStores(time, conditions);
    ShelfSizes shelfSizes =
        conditions.durableAgeEpochs() < Durability.USUAL_AGE_EPOCHS
            ? ShelfSizes.TINY
            : ShelfSizes.USUAL;
    for (int partition : IntStream.range(0, layout.partitions()).toArray()) {
      partitions.add(
          new MemoryPartition(
              time,
              () ->
                  new VerdictStateMachine(
                          layout,
                          partition,
                          first,
                          conditions.budget().heap().partOf(HeapShare.PENDING_SETS))
                      .withShelfSizes(shelfSizes),
              offset.feeding(sink),
              conditions.nanosPerFailure(),
              conditions::appliedBytesASecond));
    }
  }

  public Plan plan() {
    return plan;
  }

  public EpochOffset offset() {
    return offset;
  }

  public VirtualControlLog control() {
    return control;
  }

  public VirtualStores stores() {
    return stores;
  }

  public MemoryJournal journal(int node) {
    return Objects.requireNonNull(journals.get(node));
  }

  public MemoryPartition partitionOf(int participant) {
    return partitions.get(layout.partitionOf(participant));
  }

  public Optional<VirtualMonitor> leader(int participant) {
    for (VirtualMonitor replica : seats[participant]) {
      if (replica != null && replica.leading()) {
        return Optional.of(replica);
      }
    }
    return Optional.empty();
  }

  /** Says, before the start, that each journal has one replica, which may {@link #loseDisk}. */
  public void useLocalJournals() {
    localJournals = true;
  }

  /** Gives every participant's lead to its first seat. */
  public void start() {
    for (int participant = 0; participant < layout.participants(); participant++) {
      lead(new Address(participant, 0), 0);
    }
  }

  /**
   * Starts a new monitor in a seat, in place of any that runs there. A leader in another seat is
   * deposed.
   */
  public void lead(Address seat, long term) {
    depose(seat.participant());
    halted.remove(seat.participant());
    VirtualMonitor previous = seats[seat.participant()][seat.replica()];
    if (previous != null) {
      previous.stop();
    }
    VirtualMonitor replica =
        new VirtualMonitor(seat, term, time, stopwatch(), conditions, ready::add, this::newMonitor);
    seats[seat.participant()][seat.replica()] = replica;
    time.after(0, replica::wake);
  }

  /** Takes the lead from a participant's leader, which runs on without knowing. */
  public void depose(int participant) {
    Optional<VirtualMonitor> leader = leader(participant);
    if (leader.isPresent() && !layout.isHub(participant)) {
      // The deposed monitor keeps the journal as it stood, and its successor goes on with a copy.
      journals.put(participant, journal(participant).copy());
      stores.replace(participant, stores.of(participant).copy());
    }
    leader.ifPresent(VirtualMonitor::loseLead);
  }

  /** Stops a node, and leaves it an empty journal. */
  public void loseDisk(int node) {
    leader(node).ifPresent(VirtualMonitor::stop);
    journals.put(node, new MemoryJournal(offset.firstEpoch()));
    stores.replace(node, new MemoryStateStore());
  }

  /** Copies a node's journal and store. Returns what stops the node and puts that copy back. */
  public Runnable copyDisk(int node) {
    MemoryJournal journal = journal(node).copy();
    MemoryStateStore store = stores.of(node).copy();
    return () -> {
      leader(node).ifPresent(VirtualMonitor::stop);
      journals.put(node, journal);
      stores.replace(node, store);
    };
  }

  /**
   * Saves a batch in a node's journal.
   *
   * @throws BadInput if the journal refuses it
   */
  public void save(int node, Batch batch) {
    var _ = offer(node, batch, Quota.UNLIMITED);
  }

  /** The same under a quota. Returns its refusal, if the batch is over a limit and is not saved. */
  public Optional<Outcome.OverLimit> offer(int node, Batch batch, Quota quota) {
    leader(node).ifPresent(leader -> time.after(0, leader::wake));
    try {
      return journal(node).append(batch, quota);
    } catch (Admission.Refusal e) {
      throw new BadInput(
          "%s: %s; its position is %s"
              .formatted(nameOf(node), e.getMessage(), journal(node).position()),
          e);
    }
  }

  /** The versions that a partition has logged. */
  public Rulebook rulebook(int partition) {
    return partitions.get(partition).stateMachine().rulebook();
  }

  /** A change, with how far back its monitors read on either side of it. */
  public Proposal proposal(Rulebook.Version base, Amendment change) {
    return Plans.propose(base, change);
  }

  /** Puts a proposal to the leader of the control log, if it has one. There may be no answer. */
  public void amend(Proposal proposal, Consumer<Proposal.Outcome> done) {
    control.amend(proposal, done);
  }

  /**
   * Lets virtual time pass.
   *
   * @throws IllegalStateException if a monitor fails
   */
  public void runFor(long durationMs) {
    long limitMs = time.nowMs() + durationMs;
    while (time.runNext(limitMs)) {
      List<VirtualMonitor> turns = List.copyOf(ready);
      ready.clear();
      takeTurns(turns);
      turns.forEach(this::finishTurn);
    }
  }

  /** The threads of one hub share the keys that it has heard, so they keep their order. */
  private void takeTurns(List<VirtualMonitor> turns) {
    if (plan.parallel() && turns.size() > 1) {
      turns.stream().collect(Collectors.groupingBy(VirtualMonitor::host)).values().stream()
          .toList()
          .parallelStream()
          .forEach(own -> own.forEach(VirtualMonitor::takeTurn));
    } else {
      turns.forEach(VirtualMonitor::takeTurn);
    }
  }

  /** Lets a hub go on that has {@link Monitor#rulesWithoutThePast}. Otherwise that is a failure. */
  public void tolerateRulesWithoutThePast() {
    failsWithoutThePast = false;
  }

  /**
   * Lets the others go on if a partition halts, and only stops its hub. Otherwise that is a
   * failure.
   */
  public void tolerateHalts() {
    failsIfAPartitionHalts = false;
  }

  /** Present if the partition's last hub stopped since the partition has halted. */
  public Optional<String> whyHalted(int partition) {
    return Optional.ofNullable(halted.get(layout.hub(partition)));
  }

  /** A participant's name, for people. */
  public String nameOf(int participant) {
    return layout.isHub(participant)
        ? "hub " + layout.partitionOf(participant)
        : plan.ruleSet().topology().name(participant);
  }

  /** Starts a node that is new, with an empty journal. */
  public void add(int node) {
    journals.put(node, new MemoryJournal(offset.firstEpoch()));
    lead(new Address(node, 0), 0);
  }

  /** Monitors that run side by side may wait for a core. A thread's own time is dearer to read. */
  private LongSupplier stopwatch() {
    return plan.parallel() ? ThreadTime::nanos : System::nanoTime;
  }

  private void finishTurn(VirtualMonitor thread) {
    RuntimeException thrown = thread.finishTurn();
    VirtualMonitor replica = thread.host();
    if (thrown == null && failsWithoutThePast && replica.leading()) {
      List<String> rules = replica.monitor().rulesWithoutThePast();
      thrown = rules.isEmpty() ? null : CannotResume.withoutThePastOf(rules);
    }
    if (thrown == null) {
      return;
    }
    if (thrown instanceof PartitionHalted && !failsIfAPartitionHalts) {
      halted.put(replica.address().participant(), thrown.getMessage());
      replica.stop();
      return;
    }
    // Journals do not wait for a monitor that has been deposed.
    boolean isLeftBehind = thrown instanceof CannotResume && !replica.leading();
    if (!(thrown instanceof Fenced || isLeftBehind)) {
      throw new IllegalStateException(
          "the monitor of %s%s failed at %d ms: %s"
              .formatted(
                  nameOf(replica.address().participant()),
                  replica.leading() ? "" : " (deposed)",
                  time.nowMs(),
                  thrown),
          thrown);
    }
    boolean leading = replica.leading();
    replica.stop();
    if (leading) {
      lead(replica.address(), replica.term());
    }
  }

  private Monitor newMonitor(VirtualMonitor replica) {
    Address self = replica.address();
    int participant = self.participant();
    Wire wire = wireFrom(() -> replica);
    // A hub has its state machine at hand; a node knows only what it was deployed with.
    Rulebook known =
        layout.isHub(participant)
            ? partitionOf(participant).stateMachine().rulebook()
            : Rulebook.of(plan.ruleSet());

    var context =
        new MonitorContext(
            layout,
            self,
            replica.term(),
            nonces.nextLong(),
            known,
            plans,
            Throttle.NONE,
            plan.tuning().epochMs(),
            plan.tuning().checkpointEpochs(),
            plan.tuning().fingerprintBits(),
            limitsOf(self),
            conditions.listenerOf(self),
            conditions.pathMeter(),
            conditions.logsMetTriggers());
    if (!layout.isHub(self.participant())) {
      return new NodeMonitor(
          context,
          journalOf(replica),
          stores.openFor(replica, !localJournals),
          wire,
          conditions.workersOf(self));
    }
    var hub =
        new HubMonitor(
            context,
            logOf(replica),
            controlLinkOf(replica),
            wire,
            laneHostOf(replica),
            conditions.workersOf(self));
    partitionOf(self.participant()).introduce(hub::startCold);
    return hub;
  }

  private Wire wireFrom(Supplier<VirtualMonitor> thread) {
    return new Wire() {
      @Override
      public void send(Address to, byte[] packet) {
        VirtualMonitor sender = thread.get();
        sender.send(packet, () -> VirtualCluster.this.send(sender.address(), to, packet));
      }

      @Override
      public int overheadBytes() {
        return conditions.overheadBytes();
      }
    };
  }

  private LaneHost laneHostOf(VirtualMonitor hub) {
    return new LaneHost() {
      @Override
      public Wire wireOf(LaneThread thread) {
        return wireFrom(() -> hub.thread(thread).orElseThrow());
      }

      @Override
      public void start(LaneThread thread, Monitor monitor) {
        hub.afterTurn(() -> hub.start(thread, monitor));
      }

      @Override
      public void post(LaneThread from, LaneThread to, Runnable task) {
        hub.thread(from)
            .orElseThrow()
            .afterTurn(() -> hub.thread(to).ifPresent(it -> it.post(task)));
      }

      @Override
      public int cores() {
        return Integer.MAX_VALUE;
      }

      @Override
      public long rowsASecond() {
        return conditions.rowsALane();
      }

      @Override
      public int lanesSet() {
        return conditions.lanesSet(hub.address(), time.nowMs());
      }
    };
  }

  private CatchUpLimits limitsOf(Address seat) {
    Budget budget = conditions.budgetOf(seat);
    CatchUpLimits given = conditions.catchUpLimits();
    return given.equals(CatchUpLimits.USUAL) ? budget.limits() : given;
  }

  private SavedEpochs journalOf(VirtualMonitor node) {
    return offset.internal(
        journal(node.address().participant())
            .epochs(
                (checkpoint, whenSaved) ->
                    node.afterTurn(() -> saveCheckpoint(node, checkpoint, whenSaved))));
  }

  private Partition logOf(VirtualMonitor hub) {
    return new Partition() {
      @Override
      public void propose(byte[] command, Consumer<byte[]> onReply) {
        hub.afterTurn(() -> VirtualCluster.this.propose(hub, command, onReply));
      }

      @Override
      public long bytesASecond() {
        return conditions.appliedBytesASecond();
      }
    };
  }

  private ControlLink controlLinkOf(VirtualMonitor hub) {
    return (report, onAnswer) ->
        hub.afterTurn(
            () ->
                control.call(
                    hub.address(), report, answer -> hub.post(() -> onAnswer.accept(answer))));
  }

  private void send(Address from, Address to, byte[] packet) {
    if (packet.length > Wire.MAX_PACKET_BYTES) {
      throw new IllegalStateException(from + " sent a packet of " + packet.length + " bytes");
    }
    if (to.replica() == Address.EVERY_REPLICA) {
      for (int seat = 0; seat < Address.REPLICAS; seat++) {
        send(from, new Address(to.participant(), seat), packet);
      }
    } else {

      conditions.carry(
          seatOf(from),
          seatOf(to),
          packet,
          delayMs -> time.after(delayMs, () -> deliver(from, to, packet)));
    }
  }

  private Address seatOf(Address address) {
    return new Address(layout.hostOf(address.participant()), address.replica());
  }

  private void deliver(Address from, Address to, byte[] packet) {
    VirtualMonitor receiver = seats[layout.hostOf(to.participant())][to.replica()];
    if (Relay.takes(packet)) {
      Relay.forward(layout, to, from, packet, (next, passed) -> send(to, next, passed));
    } else if (receiver != null && layout.isLane(to.participant())) {
      deliverToLane(receiver, to.participant(), from, packet);
    } else if (receiver != null) {
      receiver.receive(from, packet);
    }
  }

  private void deliverToLane(VirtualMonitor hub, int lane, Address from, byte[] packet) {
    var reader = LaneThread.reading(from, packet, lane, layout);
    hub.thread(reader)
        .ifPresentOrElse(
            started -> started.receive(from, packet),
            () -> hub.post(() -> ((HubMonitor) hub.monitor()).receive(reader, from, packet)));
  }

  private void propose(VirtualMonitor hub, byte[] command, Consumer<byte[]> onReply) {
    int participant = hub.address().participant();
    if (hub.leading()) {
      partitionOf(participant)
          .propose(
              command,
              conditions.commitMs(participant, command),
              reply -> hub.post(() -> onReply.accept(reply)));
    }
  }

  private void saveCheckpoint(VirtualMonitor replica, byte[] checkpoint, Runnable whenSaved) {
    int node = replica.address().participant();
    long serial = ++checkpoints;
    long delayMs = conditions.checkpointMs(node, checkpoint);
    // A checkpoint is in the journal some time before its monitor hears so, and a crash may come
    // on either side of that.
    time.after(
        delayMs / 2,
        () -> {
          if (replica.leading()) {
            journal(node).keepCheckpoint(serial, checkpoint);
            time.after(delayMs / 2, () -> replica.post(whenSaved));
          }
        });
  }
}
