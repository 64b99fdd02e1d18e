package obligo.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.heap.HeapShare;
import obligo.engine.heap.HubRooms;
import obligo.engine.heap.ProcessHeap;
import obligo.engine.hub.HubLimits;
import obligo.engine.settler.SettlerLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Adds up the limits that the parts of a process are given, as if each took all that it may. */
class HeapAccountTest {
  private static final long MIB = 1 << 20;

  /** What a journal's replica keeps with its smallest files, and with its largest. */
  private static final long LEAST_BUFFERS = 20 * MIB;

  private static final long MOST_BUFFERS = 50 * MIB;

  @ParameterizedTest
  @CsvSource({
    "1, 0, false",
    "3, 0, false",
    "3, 0, true",
    "0, 1, false",
    "0, 3, false",
    "1, 3, false",
    "3, 1, true"
  })
  void theSharesAddUpWhateverAProcessLeads(int journals, int partitions, boolean hasSources) {
    for (long bytes :
        new long[] {
          (journals > 0 && partitions > 0 ? 640 : 256) * MIB, 1_200 * MIB, 3_072 * MIB, 32_768 * MIB
        }) {
      for (int nodes = 0; nodes <= journals; nodes++) {
        for (int hubs = 0; hubs <= partitions; hubs++) {
          var heap = ProcessHeap.of(bytes, journals, partitions, hasSources);
          long buffers =
              partitions > 0
                  ? MOST_BUFFERS
                  : Math.clamp(heap.partOf(HeapShare.JOURNAL_BUFFERS), LEAST_BUFFERS, MOST_BUFFERS);
          IntStream.range(0, nodes + hubs).forEach(_ -> heap.open());

          long sum =
              HeapShare.REQUESTS.of(bytes)
                  + HeapShare.SUBSCRIBERS.of(bytes)
                  + journals * buffers
                  + partitions * heap.partOf(HeapShare.PENDING_SETS)
                  + (nodes + hubs) * heap.partOf(HeapShare.INBOX)
                  + nodes * (ofANode(heap) + (hasSources ? heap.roomOfASource() : 0))
                  + hubs * ofAHub(heap);

          assertThat(100 * sum / bytes)
              .as("percent of %d MiB, with %d nodes and %d hubs led", bytes / MIB, nodes, hubs)
              .isLessThan(100);
        }
      }
    }
  }

  @Test
  void aHubsLanesHaveAllTheRoomThatItsOwnRouterAndItsGlobalRulesLeave() {
    var rooms = new HubRooms(() -> 2_700);
    HubRooms.OfARouter own = rooms.addRouter(1);
    HubRooms.OfARouter lane = rooms.addRouter(1);
    assertThat(List.of(own.bytes(), lane.bytes(), rooms.ofGlobalRules())).containsOnly(2_700L);

    own.noteTaken(1_000);
    rooms.noteTakenByGlobalRules(500);

    assertThat(lane.bytes()).isEqualTo(1_600);
    assertThat(rooms.ofGlobalRules()).isEqualTo(2_100);

    own.noteTaken(0);
    rooms.noteTakenByGlobalRules(2_700);
    assertThat(lane.bytes()).as("greedy rules stop no search").isEqualTo(1_350);
  }

  private static long ofANode(ProcessHeap heap) {
    CatchUpLimits limits = CatchUpLimits.of(heap);
    SettlerLimits settler = limits.ofSettler().get();
    // Open instances may take seven eighths of their share, and those that wait half as much again.
    return limits.instanceBytes().getAsLong() / 16 * 21
        + settler.indexBytes()
        + 6 * settler.roomBytes()
        + 2 * settler.stateBytes()
        + heap.roomOfAMonitor(HeapShare.PAST_MATCHES);
  }

  /** Its searches are just moving from its own router to four lanes. */
  private static long ofAHub(ProcessHeap heap) {
    CatchUpLimits limits = CatchUpLimits.of(heap);
    var rooms = new HubRooms(limits.instanceBytes());
    List<Long> taken = new ArrayList<>();
    for (int routers : new int[] {1, 4, 4, 4, 4}) {
      HubRooms.OfARouter room = rooms.addRouter(routers);
      HubLimits router = RouterMonitor.limitsOf(limits, room, routers);
      room.noteTaken(router.batchBytes());
      taken.add(
          router.batchBytes() + router.fedBytes() + RouterMonitor.keyBytesOf(limits, routers));
    }
    long proposals = 3 * Math.clamp(rooms.ofProposals(), 4 * MIB, 16 * MIB);
    return taken.stream().reduce(rooms.ofGlobalRules() + proposals, Long::sum);
  }
}
