package obligo.node.subscription;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import obligo.formats.CursorRefused;
import obligo.formats.LogPosition;
import obligo.formats.TimeRange;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictFilter;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictQuery;
import obligo.formats.Versions;
import obligo.language.Rulebook;
import obligo.model.EpochTimes;
import obligo.model.Verdict;
import obligo.node.deployment.Cluster;
import obligo.node.host.PartitionReplica;
import obligo.storage.LogPartition;
import obligo.storage.LogRange;
import obligo.storage.StoredBlock;
import obligo.storage.VerdictProbe;

/**
 * A replica in this process. It serves only while it leads: a follower hears of a commit a message
 * later, and one that is cut off would look just like a log with nothing new.
 */
public record LocalTap(Cluster cluster, PartitionReplica replica) implements Tap {
  private static final int READ_BYTES = 128 << 10;
  private static final int MOST_LEFT_OUT = 1 << 30;
  private static final long KEEP_ALIVE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(VerdictFrame.KEEP_ALIVE_MILLIS);

  @Override
  public Frames open(VerdictQuery query) throws IOException {
    requireLead();
    LogPartition log = replica.log();
    LogPosition asked = query.startIn(replica.number());
    LogPosition from = asked.hasBegun() ? asked : log.beforeEnd(Long.MAX_VALUE);
    if (from.count() < log.first()) {
      throw CursorRefused.olderThan(log.first());
    }
    requireInHistory(from);
    return new Reader(query, from, query.follow() ? Long.MAX_VALUE : confirmed(log.committedEnd()));
  }

  private void requireInHistory(LogPosition position) throws IOException {
    if (!confirmed(replica.log().contains(position))) {
      throw CursorRefused.ofAnotherHistory(replica.number());
    }
  }

  private <T> T confirmed(CompletableFuture<T> answer) throws IOException {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw new IOException("no majority of " + replica.name() + " answers", e);
    }
  }

  private void requireLead() throws IOException {
    if (!replica.leading()) {
      throw new IOException("this process does not lead " + replica.name());
    }
    Optional<String> unfit = replica.awaitWhyUnfit();
    if (unfit.isPresent()) {
      throw replica
          .whyReadersAreRefused()
          .<IOException>map(Halted::new)
          .orElse(new IOException(unfit.get()));
    }
  }

  private final class Reader implements Frames {
    private final LogPartition log = replica.log();
    private final Versions versions = new Versions();
    private final Queue<VerdictFrame> ready = new ArrayDeque<>();
    private final VerdictFilter filter;
    private final Optional<VerdictProbe> probe;
    private final long end;
    private final VerdictBlock.Builder unsent = new VerdictBlock.Builder();

    /** After all that has been read. Of what is unsent, only the last block has verdicts left. */
    private LogPosition position;

    /** The index has been asked about the verdicts before this one. */
    private long askedUntil;

    private int versionsSent;

    Reader(VerdictQuery query, LogPosition from, long end) {
      this.filter = query.filter(cluster.withAllNodes(), versions);
      this.probe = probeOf(query);
      this.position = from;
      this.end = end;
      if (!query.startIn(replica.number()).hasBegun()) {
        ready.add(VerdictFrame.Verdicts.beginning(replica.number(), from));
      }
    }

    @Override
    public OptionalLong missingBefore() {
      return replica.verdictsMissingBefore();
    }

    /** Blocks of which the filter leaves nothing go with the next frame, or for a keep-alive. */
    @Override
    public VerdictFrame next() throws IOException {
      long dueNanos = System.nanoTime() + KEEP_ALIVE_NANOS;
      while (ready.isEmpty() && unsent.count() == 0 && mayReadOn(dueNanos)) {
        requireLead();
        awaitMore(dueNanos);
        read();
      }
      if (!ready.isEmpty()) {
        return ready.remove();
      } else if (unsent.span() > 0) {
        return takeUnsent();
      }
      return position.count() >= end ? new VerdictFrame.End() : new VerdictFrame.KeepAlive();
    }

    @Override
    public boolean hasReady() {
      return !ready.isEmpty() || unsent.count() > 0;
    }

    private VerdictFrame takeUnsent() {
      return new VerdictFrame.Verdicts(
          replica.number(), position.count() - unsent.span(), position.history(), unsent.build());
    }

    private boolean mayReadOn(long dueNanos) {
      return position.count() < end
          && unsent.span() < MOST_LEFT_OUT
          && dueNanos - System.nanoTime() > 0;
    }

    private void awaitMore(long dueNanos) throws IOException {
      try {
        log.await(position.count()).get(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException nothingNew) {
        // The caller sends a keep-alive.
      } catch (ExecutionException | InterruptedException e) {
        throw new IOException(e);
      }
    }

    /** Leaves out, unread, what the index rules out. Nothing but left-out verdicts is unsent. */
    private void skip(VerdictProbe wanted) throws IOException {
      long from = position.count();
      LogRange next = log.nextRange(wanted, from, from + MOST_LEFT_OUT - unsent.span());
      askedUntil = next.end();
      if (next.start().count() > from) {
        requireInHistory(position);
        unsent.leaveOut(Math.toIntExact(next.start().count() - from));
        position = next.start();
      }
    }

    private void read() throws IOException {
      if (probe.isPresent() && position.count() >= askedUntil) {
        skip(probe.get());
      }
      List<StoredBlock> blocks = log.read(position.count(), READ_BYTES);
      // The replica may have started again on another disk while a slow subscriber held this up.
      requireInHistory(position);
      // Taken after the blocks, the rulebook has the version of every verdict in them.
      List<Rulebook.Version> known = log.rulebook().versions();
      for (;
          versionsSent < known.size() && isDue(known.get(versionsSent), blocks);
          versionsSent++) {
        VerdictFrame.Version version = SharedVersions.of(frameOf(known.get(versionsSent)));
        versions.add(version);
        ready.add(version);
      }
      for (StoredBlock block : blocks) {
        if (unsent.count() > 0) {
          ready.add(takeUnsent());
        }
        unsent.add(
            new VerdictBlock(block.bytes()), (int) (position.count() - block.first()), filter);
        position = new LogPosition(block.end(), block.history());
      }
    }
  }

  private Optional<VerdictProbe> probeOf(VerdictQuery query) {
    if (query.only().isEmpty() && query.times().equals(TimeRange.ALL)) {
      return Optional.empty();
    }
    Optional<EpochTimes> timetable = cluster.vocabulary().timetable();
    return Optional.of(
        new VerdictProbe(
            query.only().isEmpty() ? Set.of(Verdict.values()) : query.only(),
            query.times().firstEpoch(timetable),
            query.times().lastEpoch(timetable)));
  }

  /** Verdicts of the version before must not wait while a new one is compiled. */
  private boolean isDue(Rulebook.Version version, List<StoredBlock> blocks) {
    if (version.compilation().isReady()) {
      return true;
    }
    long start = cluster.offset().external(version.start());
    return blocks.stream()
        .anyMatch(block -> new VerdictBlock(block.bytes()).newestEpoch() >= start);
  }

  private VerdictFrame.Version frameOf(Rulebook.Version version) {
    List<String> nodes = version.summary().topology().nodes();
    return new VerdictFrame.Version(
        version.number(),
        cluster.offset().external(version.start()),
        version.ruleNames(),
        version.summary().schema(),
        nodes.size() > cluster.layout().nodes() ? nodes : List.of());
  }
}
