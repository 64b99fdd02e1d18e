package obligo.engine.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.engine.owner.AskedBatch;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.KeptMatches;
import obligo.engine.owner.OpenInstance;
import obligo.model.Event;
import obligo.planner.Need;
import obligo.planner.QueryName;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import org.junit.jupiter.api.Test;

class ParkedInstancesTest {
  private static final int ROUTER = 1_000;

  private record Probe(int node, long epoch, Obligations batch, Peers.Listener listener) {}

  private final List<Probe> probes = new ArrayList<>();
  private final ParkedInstances parked =
      new ParkedInstances(
          new Peers() {
            @Override
            public Inquiry ask(int participant, Obligations batch, Listener listener) {
              var probe = new Probe(participant, batch.from(0), batch, listener);
              probes.add(probe);
              return () -> probes.remove(probe);
            }

            @Override
            public boolean hasCredit(int participant) {
              return true;
            }
          },
          _ -> false,
          _ -> false);

  @Test
  void eachAbsentNodeIsAskedOnceAndAnyOneBringsTheInstancesBack() {
    IntStream.range(10, 20).forEach(epoch -> park(epoch, epoch, 1, 2));
    assertThat(probes)
        .map(each -> each.node() + " at " + each.epoch())
        .containsExactly("1 at 10", "2 at 10");
    arrive(probes.getLast());
    assertThat(resumed()).hasSize(10);
    assertThat(probes).isEmpty();
  }

  @Test
  void anInstanceStaysInItsJobIfANodeHasReachedItsWindow() {
    park(10, 10, 1);
    arrive(probes.getLast());
    assertThat(List.of(park(10, 10, 1), park(11, 11, 1))).containsExactly(false, true);
  }

  /** Otherwise earlier epochs could be resumed and parked again for ever, on its account. */
  @Test
  void theInstanceThatAProbeWasForIsAmongThoseResumed() {
    IntStream.range(0, 100).forEach(_ -> park(40, 40, 1));
    park(62, 32, 1);
    arrive(probes.getLast());
    assertThat(resumed()).contains(62L);
  }

  @Test
  void aLargeGroupIsLookedAtOnceForAllThatAwaitIt() {
    List<Awaited> awaited = awaiting(10, IntStream.range(0, 300).toArray());

    for (int entry = 0; entry < 1_000; entry++) {
      assertThat(parked.offer(new OpenInstance(10, entry, 0, 0, Event.UNDECLARED), awaited))
          .isTrue();
    }

    assertThat(parked.workDone()).isEqualTo(1_000 + 300);
  }

  @Test
  void anEpochIsResumedOnceThoughItsInstancesAwaitedDifferentNodes() {
    park(10, 10, 1);
    park(10, 10, 2);
    List.copyOf(probes).forEach(ParkedInstancesTest::arrive);
    assertThat(resumed()).containsExactly(10L);
  }

  @Test
  void onlyTheEpochsThatANodeHasReachedAreResumed() {
    IntStream.range(10, 20).forEach(epoch -> park(epoch, epoch, 1));
    probes.getLast().listener().heardSilence(Coverage.of(12));

    assertThat(resumed()).containsExactly(10L, 11L, 12L);
    assertThat(probes).map(Probe::epoch).containsExactly(13L);
    assertThat(parked.size()).isEqualTo(7);
  }

  @Test
  void aRouterGetsOneProbeWhateverMembersAreAwaited() {
    for (int first = 0; first < 50; first++) {
      parkAtTheRouter(10 + first, IntStream.range(first, 300).toArray());
    }

    assertThat(probes).map(Probe::node).containsExactly(ROUTER);
    assertThat(probes.getLast().batch().size()).isEqualTo(300);
  }

  @Test
  void aMemberThatTheRouterNamesAsLateBringsNothingBack() {
    parkAtTheRouter(10, 1);
    parkAtTheRouter(11, 2);
    probes.getLast().listener().heardSilence(new Coverage(50, List.of(new Coverage.Late(1, 9))));

    assertThat(resumed()).containsExactly(11L);
    assertThat(probes.getLast().batch().nodes()).containsExactly(1);
  }

  private void parkAtTheRouter(int epoch, int... place) {
    var instance = new OpenInstance(epoch, 0, 0, 0, Event.UNDECLARED);
    assertThat(parked.offer(instance, List.of(awaitingAt(ROUTER, epoch, place)))).isTrue();
    parked.probe();
  }

  private static Awaited awaitingAt(int participant, long epoch, int[] place) {
    var batch = new Obligations(place);
    int question = batch.number(new Question(new QueryName(1, 2), Need.ANY));
    batch.add(question, 3, 4, Values.NONE, epoch, epoch);
    return new Awaited(participant, new AskedBatch(batch, new KeptMatches()), 0, epoch, epoch);
  }

  /** Each node is asked directly. */
  private static List<Awaited> awaiting(int from, int... nodes) {
    return IntStream.of(nodes).mapToObj(node -> awaitingAt(node, from, new int[] {node})).toList();
  }

  private boolean park(int epoch, int from, int... nodes) {
    boolean isTaken =
        parked.offer(new OpenInstance(epoch, 0, 0, 0, Event.UNDECLARED), awaiting(from, nodes));
    parked.probe();
    return isTaken;
  }

  private static void arrive(Probe probe) {
    probe.listener().answered(new Answers(new Matches(), List.of(), Coverage.EVERYTHING));
  }

  private List<Long> resumed() {
    List<Long> epochs = new ArrayList<>();
    for (var next = parked.takeResumed(); next != null; next = parked.takeResumed()) {
      epochs.add(next.epoch);
    }
    return epochs;
  }
}
