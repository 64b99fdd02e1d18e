package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import obligo.storage.Group;
import obligo.storage.Leadership;
import obligo.storage.Settings;
import obligo.storage.disk.Pieces;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * While it starts, Ratis takes a look-up that fails for a file that is missing or empty. Each test
 * does to a lone replica's files, just before that start, what Ratis then does.
 */
@Timeout(30)
class ReplicaSupervisorTest {
  private interface Mistake {
    void make(Path ratisRoot) throws IOException;
  }

  @TempDir Path root;

  @Test
  void nothingIsLostIfRatisFormatsItsFolder() throws Exception {
    assertSurvives(FileUtils::deleteFully);
  }

  @Test
  void norIfItDeletesAnyOpenFile() throws Exception {
    assertSurvives(ratisRoot -> delete(ratisRoot, "log_inprogress"));
  }

  @Test
  void theReplicaLeadsAgainIfRatisMissesItsTerm() throws Exception {
    var _ = live(_ -> {});
    var _ = live(_ -> {});

    assertThat(live(ratisRoot -> delete(ratisRoot, "raft-meta"))).isEqualTo(3);
  }

  private void assertSurvives(Mistake mistake) throws Exception {
    assertThat(live(_ -> {})).isEqualTo(1);
    assertThat(live(mistake)).isEqualTo(2);
    assertThat(live(_ -> {})).isEqualTo(3);
  }

  /** Starts the replica, saves one command, and gives the number of commands that it then has. */
  private int live(Mistake atFirstStart) throws Exception {
    Settings settings = Settings.defaults("a", root);
    var peers =
        new Peers(new Group(0, List.of("a")), settings, (_, _, _) -> new CompletableFuture<>());
    var machine = new Commands();
    var isFirst = new AtomicBoolean(true);
    try (var replica = new Replica(settings, peers, root)) {
      replica
          .supervisor()
          .start(
              (snapshot, barrier) -> {
                if (isFirst.getAndSet(false)) {
                  atFirstStart.make(replica.disk().ratisRoot());
                }
                machine.applied.clear();
                return new Member(
                    settings, peers, replica.disk(), barrier, snapshot, (_, _) -> machine, machine);
              },
              () -> new RecoveryBarrier(List.of()),
              _ -> {});
      machine.leads.get();
      var _ = replica.leaderTerm().orElseThrow().submit(new byte[] {1}).get();
      return machine.applied.size();
    }
  }

  private static void delete(Path folder, String prefix) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().startsWith(prefix)) {
          Files.delete(file);
        }
      }
    }
  }

  private static final class Commands implements Machine, Leadership {
    final List<Pieces.Command> applied = new CopyOnWriteArrayList<>();
    final CompletableFuture<Long> leads = new CompletableFuture<>();

    @Override
    public List<byte[]> apply(Pieces.Command command) {
      applied.add(command);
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
