package obligo.node.http;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicIntegerArray;
import obligo.engine.heap.HeapShare;
import obligo.formats.Cursor;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictJson;
import obligo.formats.VerdictQuery;
import obligo.formats.Versions;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Settings;
import obligo.node.host.Host;
import obligo.node.host.PartitionReplica;
import obligo.node.report.MissingVerdicts;
import obligo.node.subscription.CopyLinkTap;
import obligo.node.subscription.DetouringTap;
import obligo.node.subscription.Halted;
import obligo.node.subscription.LocalTap;
import obligo.node.subscription.NoRoom;
import obligo.node.subscription.Subscription;
import obligo.node.subscription.Tap;

/** Answers {@code GET /v1/verdicts}. */
final class Verdicts {
  /** How long a read that does not follow waits for a partition to get a leader. */
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  /** A read that follows starts without the partitions that are away, and they join it later. */
  private static final Duration HEAD_START = Duration.ofMillis(VerdictFrame.KEEP_ALIVE_MILLIS);

  private final Host host;
  private final Cluster cluster;
  private final Peers peers;
  private final boolean deletesVerdicts;
  private final RuleNames ruleNames;

  /** Apart from the memory of other requests, so that subscribers never keep a ledger out. */
  private final TokenQuota memory =
      new TokenQuota(HeapShare.SUBSCRIBERS.of(Runtime.getRuntime().maxMemory()));

  /** For each partition, the seat that last served it. */
  private final AtomicIntegerArray leaders;

  Verdicts(Host host, Peers peers, RuleNames ruleNames, Settings settings) {
    this.deletesVerdicts =
        settings.verdictRetentionMib() != 0 || settings.verdictRetentionDays() > 0;
    this.ruleNames = ruleNames;
    this.host = host;
    this.cluster = host.cluster();
    this.peers = peers;
    this.leaders = new AtomicIntegerArray(cluster.layout().partitions());
    host.streams().serveWith(CopyLinkTap.serving(this::local));
  }

  void read(Request request) throws IOException, InterruptedException {
    VerdictQuery query = VerdictQuery.parse(request.parameters());
    Cursor start = query.start(cluster.layout().partitions());
    var _ = query.filter(cluster.withAllNodes(), new Versions());
    if (!request.relayed()) {
      ruleNames.requireKnown(query.rules(), request);
    }
    // Only a leader says that it has no room, since the process that asks then tries no further.
    if (request.relayed()
        && request.header(Peers.DETOUR_TO).isEmpty()
        && host.partition(query.partition().orElse(0))
            .filter(PartitionReplica::leading)
            .isEmpty()) {
      throw Problem.unavailable("this process does not lead that partition");
    }
    // A partition that the control log will never vouch for would keep the reader waiting.
    if (host.hasSeenHalt()) {
      refuseIfHalted(request);
    }
    int partitionsRead = query.partition().isPresent() ? 1 : cluster.layout().partitions();
    long bytes = Subscription.heapBytes(partitionsRead) + Response.STREAM_BYTES;
    TokenQuota.Reservation reservation = request.reserveFrom(memory);
    if (!reservation.tryAcquire(bytes)) {
      throw Problem.busy(
          "this process has no memory for more subscribers with this token; any other will do as well");
    }
    try (reservation;
        Subscription subscription = new Subscription(start.partitions())) {
      open(subscription, request, query);
      refuseIfHalted(request);
      nameLosses(subscription, request, query);
      if (!request.relayed()) {
        subscription.nameNodes(cluster.layout().nodes(), () -> cluster.seats().names().nodes());
      }
      if (request.isHead()) {
        var _ =
            request.stream(
                wantsFrames(request) ? VerdictFrame.CONTENT_TYPE : VerdictJson.CONTENT_TYPE);
      } else if (wantsFrames(request)) {
        sendFrames(subscription, request.stream(VerdictFrame.CONTENT_TYPE));
      } else {
        boolean progress = request.header("Prefer").filter("progress"::equals).isPresent();
        new VerdictLines(
                cluster.vocabulary(), start, progress, request.stream(VerdictJson.CONTENT_TYPE))
            .send(subscription);
      }
    }
  }

  private void nameLosses(Subscription subscription, Request request, VerdictQuery query) {
    Map<Integer, Long> losses = subscription.nameLosses(host.verdictsMissingBefore());
    if (request.relayed()) {
      long epoch = losses.getOrDefault(query.partition().orElse(0), 0L);
      request.setHeader(Peers.MISSING_BEFORE, Long.toString(epoch));
    } else if (!losses.isEmpty()) {
      request.setHeader(
          VerdictQuery.LOSS_HEADER, String.join("; ", new MissingVerdicts(losses).lines()));
    }
  }

  private void refuseIfHalted(Request request) throws InterruptedException {
    Optional<String> halt = request.relayed() ? Optional.empty() : host.refreshLosses();
    if (halt.isPresent()) {
      throw Problem.unavailable(halt.get());
    }
  }

  private static boolean wantsFrames(Request request) {
    return MediaTypes.prefers(
        request.header("Accept").orElse(""), VerdictFrame.CONTENT_TYPE, VerdictJson.CONTENT_TYPE);
  }

  private void open(Subscription subscription, Request request, VerdictQuery query)
      throws InterruptedException {
    boolean relayed = request.relayed();
    Duration forever = ChronoUnit.CENTURIES.getDuration();
    for (int partition = 0; partition < cluster.layout().partitions(); partition++) {
      if (query.partition().orElse(partition) == partition) {
        subscription.add(
            query.withPartition(partition),
            relayed
                ? List.of(forAnotherProcess(partition, request))
                : replicas(partition, request.token()),
            relayed ? Duration.ZERO : query.follow() ? forever : PATIENCE);
      }
    }
    try {
      subscription.awaitOpen(query.follow() && !relayed ? HEAD_START : forever);
      if (deletesVerdicts) {
        // A cursor with no place in a partition could not tell later what it has missed there.
        subscription.requireBegun(query.start(cluster.layout().partitions()));
      }
      // Those who read frames take silence for failure, and learn of missing partitions from them.
      if (!wantsFrames(request)) {
        subscription.awaitAnyOpen(Subscription.MISSING_AFTER);
      }
    } catch (NoRoom e) {
      throw Problem.busy(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      String why = String.valueOf(e.getMessage());
      throw relayed && e instanceof Halted ? Problem.halted(why) : Problem.unavailable(why);
    }
  }

  private Tap forAnotherProcess(int partition, Request request) {
    String wanted = request.header(Peers.DETOUR_TO).orElse(host.name());
    if (wanted.equals(host.name())) {
      return local(partition);
    } else if (!seatsOf(partition).containsAll(List.of(wanted, host.name()))) {
      throw Problem.unavailable("those processes do not share that partition");
    }
    return new CopyLinkTap(host.streams(), wanted);
  }

  private List<String> seatsOf(int partition) {
    return cluster.seats().of(cluster.layout().hub(partition));
  }

  private Tap remote(int partition, String process, String token) {
    List<Tap> detours =
        seatsOf(partition).stream()
            .filter(other -> !other.equals(process))
            .map(
                other ->
                    other.equals(host.name())
                        ? new CopyLinkTap(host.streams(), process)
                        : peers.source(other, Optional.of(process), token))
            .toList();
    return new DetouringTap(peers.source(process, token), detours);
  }

  private Tap local(int partition) {
    return new LocalTap(
        cluster,
        host.partition(partition)
            .orElseThrow(
                () -> Problem.unavailable("this process has no replica of that partition")));
  }

  /** A partition's replicas, the likely leader first. */
  private List<Tap> replicas(int partition, String token) {
    List<Tap> replicas = new ArrayList<>();
    for (String process : seatsOf(partition)) {
      int seat = replicas.size();
      Tap source =
          process.equals(host.name()) ? local(partition) : remote(partition, process, token);
      replicas.add(
          query -> {
            Tap.Frames frames = source.open(query);
            leaders.set(partition, seat);
            return frames;
          });
    }
    Collections.rotate(replicas, -leaders.get(partition));
    return replicas;
  }

  private void sendFrames(Subscription subscription, OutputStream out)
      throws IOException, InterruptedException {
    VerdictFrame frame =
        new VerdictFrame.Start(cluster.layout().partitions(), cluster.vocabulary());
    for (;
        !(frame instanceof VerdictFrame.End || frame instanceof VerdictFrame.Refusal);
        frame = subscription.next()) {
      out.write(frame.encode());
      if (!subscription.hasVerdictsReady()) {
        out.flush();
      }
    }
    out.write(frame.encode());
  }
}
