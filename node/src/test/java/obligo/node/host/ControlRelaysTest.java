package obligo.node.host;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import obligo.control.ChainMark;
import obligo.control.ControlPosition;
import obligo.formats.ByteWriter;
import obligo.model.Layout;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.Seats;
import obligo.node.deployment.Settings;
import obligo.node.host.ControlCalls.Sighting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlRelaysTest {
  private static final ControlPosition SEEN = new ControlPosition(1, new ChainMark(5, 55));
  private static final ControlPosition OTHER = new ControlPosition(1, new ChainMark(5, 66));
  private static final Sighting SOUND = new Sighting(SEEN, "", List.of(), List.of());
  private static final Sighting HALTED = new Sighting(SEEN, "lost", List.of(), List.of());

  /** Every process has seen the same, and the control log's first seat gives the same answer. */
  private static final class Network {
    final List<String> nodes;
    final Layout layout;
    final Seats seats;
    final String seat;
    final Map<String, ControlRelays> processes = new HashMap<>();
    final Map<String, Set<String>> callers = new HashMap<>();
    final Set<String> down = new HashSet<>();
    final Set<String> cutOff = new HashSet<>();
    final List<String> served = new ArrayList<>();
    final RecentSightings recent = new RecentSightings(() -> this.nowMs);
    Sighting answer = SOUND;
    long nowMs;

    Network(int size) {
      nodes = IntStream.range(0, size).mapToObj(it -> "n" + it).toList();
      List<Machine> machines =
          IntStream.range(0, size / 10)
              .mapToObj(it -> new Machine("m" + it, "site" + it % 4, "host" + it))
              .toList();
      Deployment deployment =
          Placement.plan(
              ".",
              Placement.spread(nodes, Set.of(), machines),
              machines,
              Settings.DEFAULT,
              PortPlan.counting());
      layout = deployment.layout();
      seats = new Seats(deployment);
      seat = seats.roster().controlSeats().getFirst();
      recent.note(SOUND, SEEN);
    }

    ControlRelays at(String name) {
      return processes.computeIfAbsent(
          name,
          _ -> new ControlRelays(name, layout, seats, (to, _, call) -> carry(name, to, call)));
    }

    CompletableFuture<byte[]> carry(String from, String to, byte[] request) {
      callers.computeIfAbsent(to, _ -> new HashSet<>()).add(from);
      if (down.contains(to) || cutOff.contains(from)) {
        return failedFuture(new IOException("down"));
      }
      return CallKind.of(request) == CallKind.CONTROL_RELAY
          ? at(to).serve(from, request, recent, this::atTheSeat)
          : atTheSeat(from, request);
    }

    CompletableFuture<byte[]> atTheSeat(String origin, byte[] request) {
      served.add(origin + " " + CallKind.of(request));
      return completedFuture(answer.toBytes());
    }

    CompletableFuture<Sighting> look(String node, ControlPosition position) {
      return at(node)
          .showing(position)
          .call(seat, 0, of(CallKind.CONTROL))
          .thenApply(Sighting::parse);
    }
  }

  private static byte[] of(CallKind kind) {
    var out = new ByteWriter();
    out.writeVarint(kind.tag());
    return out.toByteArray();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1_000, 4_000})
  void theControlLogHearsNoRoutineLookAndNoProcessHasManyCallers(int size) {
    var network = new Network(size);

    network.nodes.forEach(node -> assertThat(network.look(node, SEEN)).isCompletedWithValue(SOUND));
    assertThat(network.served).isEmpty();

    for (String node : network.nodes) {
      var _ =
          network
              .at(node)
              .around((_, _, _) -> failedFuture(new IOException("not relayed")))
              .call(network.seat, 0, of(CallKind.JOURNAL_ENDS))
              .join();
    }
    assertThat(network.served).hasSize(size).contains("n7 JOURNAL_ENDS");
    assertThat(network.callers.values()).allMatch(callers -> callers.size() <= 200);
  }

  @Test
  void aPositionThatTheRelayHasNotSeenIsShownToTheControlLogWhoseHaltIsPassedOn() {
    var network = new Network(400);
    network.answer = HALTED;

    assertThat(network.look("n7", OTHER)).isCompletedWithValue(HALTED);
    assertThat(network.served).containsExactly("n7 CONTROL");
  }

  @Test
  void aRelayAnswersNothingItselfOnceTheControlLogIsSilentOrHasHalted() {
    var network = new Network(400);
    network.nowMs += 3_000;
    var _ = network.look("n7", SEEN).join();
    network.recent.note(SOUND, SEEN);
    network.recent.note(HALTED, SEEN);
    var _ = network.look("n8", SEEN).join();

    assertThat(network.served).containsExactly("n7 CONTROL", "n8 CONTROL");
  }

  @Test
  void aNodeWhosePartitionIsAwayTurnsToTheNext() {
    var network = new Network(400);
    network.down.addAll(network.seats.ofStandIn(207));
    network.down.forEach(_ -> assertThat(network.look("n207", SEEN)).isCompletedExceptionally());

    assertThat(network.look("n207", SEEN)).isCompletedWithValue(SOUND);
  }

  @Test
  void aRelayIsKeptWhileItIsTheSeatThatFails() {
    var network = new Network(400);
    network.down.add(network.seat);
    IntStream.range(0, 3)
        .forEach(_ -> assertThat(network.look("n7", OTHER)).isCompletedExceptionally());

    assertThat(network.callers.values()).filteredOn(it -> it.contains("n7")).hasSize(1);
  }

  @Test
  void aRelayThatAnswersButReachesNoSeatIsLeft() {
    var network = new Network(400);
    network.cutOff.add(network.seats.ofStandIn(207).getLast());
    IntStream.range(0, ControlRelays.MOST_IN_VAIN)
        .forEach(_ -> assertThat(network.look("n207", OTHER)).isCompletedExceptionally());

    assertThat(network.look("n207", OTHER)).isCompletedWithValue(SOUND);
  }

  @Test
  void nobodyRelaysForAStrangerOrRelaysOtherCalls() {
    var network = new Network(400);
    var forger =
        new ControlRelays(
            "n7",
            network.layout,
            network.seats,
            (_, _, call) -> network.carry("n8", network.seat, call));

    assertThat(forger.showing(OTHER).call(network.seat, 0, of(CallKind.CONTROL)))
        .isCompletedExceptionally();
    assertThat(network.at("n7").showing(OTHER).call(network.seat, 0, of(CallKind.HANDOVER)))
        .isCompletedExceptionally();
    assertThat(network.served).isEmpty();
  }
}
