package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.state.MemoryStateStore;
import obligo.state.StateStore;
import obligo.transport.Address;

/**
 * Something that can pile up in a cluster, and a load that should cost the same however much of it
 * there is. Each load gives ten verdicts an epoch.
 */
enum PileUp {
  GAPS_IN_A_STORED_WINDOW(PileUp.HOLDS) {
    @Override
    void pile(Run run, int size) {
      run.seal(A, events(AUTH, 0, VERDICTS));
      run.idle(50);
      run.haveGapsAtB(size);
    }

    @Override
    void load(Run run, int epoch) {
      run.seal(B, tenOf(CAPTURE, epoch));
    }
  },

  GAPS_IN_A_SUM_OF_THE_PAST(
      "rule r on h: auth at a expect sum[-1d,0](ref of capture(id == h.id) at b) >= 0") {
    @Override
    void pile(Run run, int size) {
      run.haveGapsAtB(size);
    }

    @Override
    void load(Run run, int epoch) {
      run.seal(A, tenOf(AUTH, epoch));
    }
  },

  GAPS_IN_A_SEARCH_OF_THE_PAST(
      "rule r on h: auth at a expect once[0,1d] capture(id == h.id) at b") {
    @Override
    void pile(Run run, int size) {
      run.haveGapsAtB(size);
    }

    @Override
    void load(Run run, int epoch) {
      run.seal(A, tenOf(AUTH, epoch));
    }
  },

  GAPS_THAT_NO_RULE_READS(
      "rule r on h: auth at a expect eventually[0,20] capture(id == h.id) at b") {
    @Override
    void pile(Run run, int size) {
      run.seal(A, events(AUTH, -1, 0));
      run.idle(10);
      run.haveGapsAtB(size);
    }

    @Override
    void load(Run run, int epoch) {
      run.seal(A, tenOf(AUTH, epoch));
    }
  },

  ROWS_THAT_A_GAP_DOES_NOT_DECIDE(PileUp.HOLDS) {
    @Override
    void pile(Run run, int size) {
      run.seal(A, events(AUTH, 0, VERDICTS + 10L * size));
    }

    @Override
    void load(Run run, int epoch) {
      run.end(
          B,
          batch(
              run.epoch,
              tenOf(CAPTURE, epoch),
              epoch % 5 == 0 ? Batch.End.GAP : Batch.End.SEAL,
              false));
    }
  },

  ROWS_THAT_A_RESTATEMENT_DOES_NOT_CHANGE(PileUp.STATE) {
    @Override
    void pile(Run run, int size) {
      run.seal(A, events(AUTH, 0, VERDICTS + 10L * size));
    }

    @Override
    void load(Run run, int epoch) {
      run.end(B, batch(run.epoch, tenOf(CAPTURE, epoch), Batch.End.SEAL, epoch % 5 == 0));
    }
  },

  KEYS_OF_A_STATE(PileUp.STATE) {
    @Override
    void pile(Run run, int size) {
      run.seal(B, events(CAPTURE, -10L * size, 0));
      run.seal(A, events(AUTH, 0, VERDICTS));
    }

    @Override
    void load(Run run, int epoch) {
      run.seal(B, tenOf(CAPTURE, epoch));
    }
  },

  DECIDED_INSTANCES_OF_A_KEY(
      "rule r on h: auth at a expect count[0,1d](capture(id == h.id) at b) >= 2") {
    @Override
    void pile(Run run, int size) {
      run.seal(A, Collections.nCopies(10 * size, events(AUTH, -1, 0).getFirst()));
      run.seal(A, events(AUTH, 0, VERDICTS));
      run.idle(50);
      run.seal(B, twice(events(CAPTURE, -1, 0)));
    }

    @Override
    void load(Run run, int epoch) {
      List<Event> captures = twice(tenOf(CAPTURE, epoch));
      captures.addAll(events(CAPTURE, -1, 0));
      run.seal(B, captures);
    }
  },

  VERSIONS_OF_THE_RULES(PileUp.HOLDS) {
    @Override
    void pile(Run run, int size) {
      run.seal(A, events(AUTH, 0, VERDICTS));
      for (int version = 0; version < size / 10; version++) {
        run.change(
            HOLDS
                + "\nrule s on l: leg at c expect eventually[0,1h] leg(ref > %d) at b"
                    .formatted(version));
        run.idle(10);
      }
    }

    @Override
    void load(Run run, int epoch) {
      run.seal(B, tenOf(CAPTURE, epoch));
    }
  },

  LATE_EVENTS(PileUp.HOLDS) {
    @Override
    void pile(Run run, int size) {
      run.seal(A, events(AUTH, 0, VERDICTS));
      run.idle(50);
      var late = new Batch.Marks(List.of(new Batch.Delay(2, 2)), 0, false);
      run.passAtB(
          size,
          at ->
              new Batch(
                  at, 0, events(CAPTURE, -at, 1 - at), Batch.End.SEAL, at, false, false, late));
    }

    @Override
    void load(Run run, int epoch) {
      run.seal(B, tenOf(CAPTURE, epoch));
    }
  },

  TIME_THAT_A_NODE_IS_SILENT(
      PileUp.HOLDS + "\nrule s on l: leg at a expect eventually[0,5] leg(id == l.id) at c") {
    @Override
    void pile(Run run, int size) {
      run.seal(A, events(AUTH, 0, VERDICTS));
      run.isCSilent = true;
      IntStream.range(0, size).forEach(epoch -> run.seal(A, tenOf(LEG, epoch)));
    }

    @Override
    void load(Run run, int epoch) {
      run.seal(B, tenOf(CAPTURE, epoch));
    }
  },

  OPEN_STEPS_OF_AN_INSTANCE(
      PileUp.HOLDS
          + "\nrule s on l: leg at a expect every[0,1h] c: capture at b then eventually[0,1h] leg(id == c.ref) at c") {
    @Override
    void pile(Run run, int size) {
      run.seal(A, events(AUTH, 0, VERDICTS));
      run.seal(A, events(LEG, 0, 1));
      run.idle(50);
      run.seal(B, events(CAPTURE, -10L * size, 0));
    }

    @Override
    void load(Run run, int epoch) {
      run.seal(B, tenOf(CAPTURE, epoch));
    }
  };

  static final int EPOCHS = 50;
  static final int VERDICTS = 10 * EPOCHS;

  private static final String HOLDS =
      "rule r on h: auth at a expect eventually[0,1d] capture(id == h.id) at b";
  private static final String STATE =
      """
      state taken(id) from capture to leg
      rule r on h: auth at a expect always[0,1d] not taken(id == h.id) at b
      """;

  /** What a load has taken of all three nodes. Only the last differs from run to run. */
  record Cost(int verdicts, long work, long bytesStored, long bytesSent, long millis) {}

  private final String rules;

  PileUp(String rules) {
    this.rules = rules;
  }

  abstract void pile(Run run, int size);

  abstract void load(Run run, int epoch);

  /** A cluster in which it has piled up, and has come to rest. */
  Run piled(int size) {
    var run = new Run(rules);
    pile(run, size);
    run.idle(200);
    return run;
  }

  Cost costOfTheLoad(Run run) {
    Cost before = run.soFar();
    IntStream.range(0, EPOCHS).forEach(epoch -> load(run, epoch));
    run.idle(30);
    Cost after = run.soFar();
    return new Cost(
        after.verdicts - before.verdicts,
        after.work - before.work,
        after.bytesStored - before.bytesStored,
        after.bytesSent - before.bytesSent,
        after.millis - before.millis);
  }

  private static List<Event> tenOf(int type, int epoch) {
    return events(type, 10L * epoch, 10L * epoch + 10);
  }

  private static List<Event> twice(List<Event> events) {
    var both = new ArrayList<>(events);
    both.addAll(events);
    return both;
  }

  private static Batch batch(long epoch, List<Event> events, Batch.End end, boolean restates) {
    return new Batch(epoch, 0, events, end, epoch, restates, false);
  }

  static final class Run extends StoringCluster {
    private long bytesStored;
    private long bytesSent;
    private boolean isCSilent;

    Run(String rules) {
      super(rules);
    }

    @Override
    public StateStore storeOf(int node, MemoryStateStore inTheHeap, Consumer<Runnable> later) {
      return new CountingStore(inTheHeap.open(later), bytes -> bytesStored += bytes);
    }

    @Override
    public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
      bytesSent += packet.length;
      super.carry(from, to, packet, arriveAfterMs);
    }

    @Override
    void end(int busyNode, Batch batch) {
      save(busyNode, batch);
      cluster.runFor(100);
    }

    private void save(int busyNode, Batch batch) {
      for (int node = A; node <= (isCSilent ? B : C); node++) {
        cluster.save(node, node == busyNode ? batch : Batch.sealed(epoch, List.of()));
      }
      epoch++;
    }

    void haveGapsAtB(int gaps) {
      passAtB(
          2 * gaps,
          at -> batch(at, List.of(), at % 2 == 0 ? Batch.End.GAP : Batch.End.SEAL, false));
    }

    /** These epochs pass twenty times as fast as usual. */
    void passAtB(int epochs, LongFunction<Batch> ofEpoch) {
      for (int left = epochs; left > 0; left--) {
        save(B, ofEpoch.apply(epoch));
        cluster.runFor(5);
      }
    }

    private Cost soFar() {
      long millis = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
      return new Cost(
          verdicts.size(),
          IntStream.rangeClosed(A, C)
              .mapToLong(node -> cluster.leader(node).orElseThrow().monitor().workDone())
              .sum(),
          bytesStored,
          bytesSent,
          millis);
    }
  }
}
