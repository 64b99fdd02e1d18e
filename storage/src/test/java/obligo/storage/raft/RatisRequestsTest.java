package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import obligo.storage.Group;
import obligo.storage.Leadership;
import obligo.storage.Settings;
import obligo.storage.disk.Pieces;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ResourceSemaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RatisRequestsTest {
  @Test
  void aRequestThatIsAppliedJustAsItsLeaderStepsDownIsAnswered(@TempDir Path root)
      throws Exception {
    Settings settings = Settings.defaults("a", root);
    var peers =
        new Peers(new Group(0, List.of("a")), settings, (_, _, _) -> new CompletableFuture<>());
    try (var replica = new Replica(settings, peers, root)) {
      var machine = new ClosingAsItApplies(replica);
      replica
          .supervisor()
          .start(
              (snapshot, barrier) ->
                  new Member(
                      settings,
                      peers,
                      replica.disk(),
                      barrier,
                      snapshot,
                      (_, _) -> machine,
                      machine),
              () -> new RecoveryBarrier(List.of()),
              _ -> {});
      machine.leads.get();

      var _ = replica.leaderTerm().orElseThrow().submit(new byte[] {1}).get();

      assertThat(machine.ratisAnswer.get()).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  /** Takes the first step of Ratis's stepping down, before Ratis answers the request. */
  private static final class ClosingAsItApplies implements Machine, Leadership {
    final CompletableFuture<Long> leads = new CompletableFuture<>();
    final CompletableFuture<CompletableFuture<?>> ratisAnswer = new CompletableFuture<>();
    private final Replica replica;

    ClosingAsItApplies(Replica replica) {
      this.replica = replica;
    }

    @Override
    public List<byte[]> apply(Pieces.Command command) {
      Member member = replica.supervisor().member().orElseThrow();
      var division = (RaftServer.Division) RatisFields.get(member, "division");
      // Ratis notes the request under this lock.
      synchronized (division) {
        Object requests = RatisRequests.ofTheLeader(division).orElseThrow();
        Object only = ((Map<?, ?>) RatisFields.get(requests, "map")).values().iterator().next();
        ratisAnswer.complete((CompletableFuture<?>) RatisFields.get(only, "futureToComplete"));
        ((ResourceSemaphore.Group) RatisFields.get(requests, "resource")).close();
      }
      return List.of();
    }

    @Override
    public Optional<Cut> dueCut() {
      return Optional.empty();
    }

    @Override
    public void gained(long term) {
      leads.complete(term);
    }

    @Override
    public void lost() {}
  }
}
