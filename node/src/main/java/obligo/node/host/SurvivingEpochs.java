package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.model.Batch;
import obligo.node.deployment.Cluster;
import obligo.storage.Transport;
import org.jspecify.annotations.Nullable;

/**
 * What a copy of a lost node's journal has beyond the verdict log. Its {@link StandIn} must start
 * the instances of those epochs before it ends any as a gap, since nobody can start them
 * afterwards. It takes one page, and leaves the next to a fresh stand-in, which bounds its memory.
 */
final class SurvivingEpochs {
  /** Stored batches that follow on from each other. */
  record Page(List<Batch> batches, boolean isLast) {}

  private final Cluster cluster;
  private final int node;
  private final LostProcesses lost;
  private final Transport transport;
  private @Nullable CompletableFuture<Page> page;

  SurvivingEpochs(Cluster cluster, int node, LostProcesses lost, Transport transport) {
    this.cluster = cluster;
    this.node = node;
    this.lost = lost;
    this.transport = transport;
  }

  Optional<String> survivor() {
    return cluster.seats().of(node).stream().filter(seat -> !lost.isLost(seat)).findAny();
  }

  /** The page from that epoch, as ledgers count. Until it has come, this must be called again. */
  Optional<Page> from(long epoch) {
    if (page == null || page.isCompletedExceptionally()) {
      page =
          survivor()
              .map(seat -> SurvivorCalls.page(transport, seat, node, epoch).thenApply(this::decode))
              .orElseGet(() -> CompletableFuture.completedFuture(new Page(List.of(), true)));
    }
    return page.state() == Future.State.SUCCESS ? Optional.of(page.resultNow()) : Optional.empty();
  }

  private Page decode(byte[] stored) {
    BatchBytes codec = BatchBytes.stored(cluster.vocabulary().schema());
    List<Batch> batches = new ArrayList<>();
    for (var in = new ByteReader(stored); in.hasMore(); ) {
      batches.add(codec.read(in));
    }
    return new Page(batches, stored.length < SurvivorCalls.PAGE_BYTES);
  }
}
