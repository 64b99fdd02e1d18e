package obligo.monitor.router;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import obligo.engine.Tuning;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.monitor.Budget;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.plan.Plans;
import obligo.monitor.protocol.Answerer;
import obligo.monitor.protocol.Notices;
import obligo.monitor.protocol.Session;
import obligo.monitor.protocol.Sessions;
import obligo.monitor.settler.Settler;
import obligo.monitor.time.FlushPolicy;
import obligo.transport.Address;
import obligo.transport.Forger;
import obligo.transport.Relay;
import org.jspecify.annotations.Nullable;

/**
 * Some settlers, a node that only asks, and routers, joined by real sessions. The test moves time
 * by hand.
 */
final class RoutedCluster {
  static final int SETTLERS = 3;
  static final int STEP_MS = 10;

  static final int ASKER = SETTLERS;
  static final int NODES = ASKER + 1;

  private record InFlight(int from, int to, byte[] packet) {}

  /** A node's saved epochs, and the faults that it has. Both outlast its restarts. */
  static final class Journal implements SavedEpochs {
    final List<List<Event>> epochs = new ArrayList<>();

    /** Its settler takes no epoch from this one on. */
    long stallsAt = Long.MAX_VALUE;

    /** While this is set, its settler reads nothing for the obligations that it has deferred. */
    boolean hasSlowDisk;

    /** While this is set, packets to and from it wait. */
    boolean isCutOff;

    void heal() {
      stallsAt = Long.MAX_VALUE;
      hasSlowDisk = false;
      isCutOff = false;
    }

    @Override
    public long first() {
      return 0;
    }

    @Override
    public long next() {
      return epochs.size();
    }

    @Override
    public boolean closed() {
      return false;
    }

    @Override
    public Batch read(long epoch) {
      return Batch.sealed(epoch, epochs.get((int) epoch));
    }

    @Override
    public Optional<byte[]> checkpoint() {
      return Optional.empty();
    }

    @Override
    public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {}

    @Override
    public void releaseBefore(long epoch) {}
  }

  private abstract class Participant implements Sessions.Host {
    final FlushPolicy policy;
    final GapTable gaps = new GapTable();
    final Sessions sessions;

    Participant(int self) {
      policy = new FlushPolicy(tuning.epochMs(), tuning.patiencePercent(), layout.isHub(self));
      sessions =
          new Sessions(
              layout,
              self,
              plans,
              policy,
              gaps,
              tuning.fingerprintBits(),
              (to, packet) -> {
                if (!Relay.takes(packet)) { // This hub has no other replicas.
                  inFlight.add(new InFlight(self, to.participant(), packet));
                }
              },
              this);
      sessions.transport().open(++fencingTokens, nowMs);
    }

    abstract void work();

    final void step() {
      policy.tick(nowMs);
      sessions.transport().deliver(nowMs);
      work();
      sessions.tidy();
      sessions.transport().flush(nowMs, policy.horizonMs());
    }

    @Override
    public void noticed(int peer, Notices notices) {}

    @Override
    public void logMessage(Address from, byte[] message) {}

    @Override
    public void enclose(int peer, Consumer<byte[]> logMessages) {}
  }

  /** It starts before the first epoch, and takes one epoch in each step. */
  private final class Node extends Participant {
    private final Journal journal;
    private final Settler settler;

    Node(int self) {
      super(self);
      journal = journals.get(self);
      settler = new Settler(self, journal, plans, tuning, Budget.DEFAULT, _ -> {});
    }

    @Override
    void work() {
      if (settler.next() < Math.min(journal.next(), journal.stallsAt)) {
        policy.epochEnded(settler.next());
        settler.take(journal.read(settler.next()));
        for (Session session : sessions.all()) {
          session.answerer().reviewFeeds();
          session.answerer().review();
        }
      }
      if (!journal.hasSlowDisk) {
        settler.readPast(1_000);
      }
    }

    @Override
    public ObligationHandler newHandler(Session session) {
      return settler;
    }

    @Override
    public void admitted(Answerer answerer) {
      answerer.review();
    }

    @Override
    public void restarted(Session session) {}
  }

  private final class Hub extends Participant {
    private final Router router;

    Hub(int partition) {
      super(layout.hub(partition));
      router =
          new Router(
              layout,
              partition,
              layout.partitions(),
              plans,
              tuning,
              hubBudget,
              policy,
              gaps,
              sessions::with,
              _ -> {});
    }

    @Override
    void work() {
      router.step();
    }

    @Override
    public ObligationHandler newHandler(Session session) {
      return router.handlerFor(session);
    }

    @Override
    public void admitted(Answerer answerer) {}

    @Override
    public void restarted(Session session) {
      router.restarted(session.peer());
    }
  }

  /** Changes packets on their way. */
  @Nullable Forger forger;

  private final Plans plans;
  private final Tuning tuning;
  private final Budget hubBudget;
  private final Layout layout;
  private final List<Journal> journals = new ArrayList<>();
  private final List<Participant> participants = new ArrayList<>();
  private final List<InFlight> inFlight = new ArrayList<>();
  private int fencingTokens;
  private long nowMs;

  RoutedCluster(Tuning tuning, int hubs, Budget hubBudget, Plans plans) {
    this.plans = plans;
    this.hubBudget = hubBudget;
    this.tuning = tuning;
    layout = new Layout(Collections.nCopies(NODES, 0), hubs);
    for (int node = 0; node < NODES; node++) {
      journals.add(new Journal());
      participants.add(new Node(node));
    }
    for (int partition = 0; partition < hubs; partition++) {
      participants.add(new Hub(partition));
    }
  }

  Journal journal(int node) {
    return journals.get(node);
  }

  void ask(int node, int partition, OutgoingObligation obligation) {
    participants.get(node).sessions.with(layout.hub(partition)).asker().ask(obligation);
  }

  /** The new settler must read its journal again, and answers while it does. */
  void restart(int node) {
    participants.set(node, new Node(node));
    introduce(node, participants.subList(NODES, participants.size()));
  }

  void restartHub(int partition) {
    participants.set(layout.hub(partition), new Hub(partition));
    introduce(layout.hub(partition), participants.subList(0, NODES));
  }

  private void introduce(int restarted, List<Participant> peers) {
    peers.forEach(peer -> peer.sessions.transport().meet(restarted, fencingTokens, 0, nowMs));
  }

  /** How many messages to the first router have had a fingerprint that met the wrong key. */
  long falseMatches() {
    return participants.get(layout.hub(0)).sessions.falseMatches();
  }

  void step() {
    nowMs += STEP_MS;
    List<InFlight> sent = List.copyOf(inFlight);
    inFlight.clear();
    for (InFlight each : sent) {
      if (journals.get(Math.min(each.from, each.to)).isCutOff) {
        inFlight.add(each);
      } else {
        byte[] packet =
            forger == null ? each.packet : forger.forge(each.from, each.to, each.packet);
        participants.get(each.to).sessions.transport().receive(new Address(each.from, 0), packet);
      }
    }
    participants.forEach(Participant::step);
  }
}
