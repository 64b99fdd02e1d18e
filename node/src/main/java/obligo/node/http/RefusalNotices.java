package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import obligo.formats.Excerpts;
import obligo.node.host.Host;
import obligo.node.host.NodeSource;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.UntoldRefusals;
import obligo.sources.records.UntoldRefusals.Notice;

/**
 * Tells a node's leader of the posts that this process has refused, again and again until one has
 * saved the news. A notice is a post with the writer's own token, so a stranger can make no gap. If
 * that token has been revoked since this process checked it, the process vouches for the news.
 */
final class RefusalNotices {
  /** The parameter that makes a post a notice, and gives the reason of the refusal. */
  private static final String REFUSED = "refused";

  private static final int SILENCE_MS = 1000;
  private static final long PAUSE_MS = 200;
  private static final int LONGEST_REASON = 500;
  private static final int MOST_BYTES = 64 << 10;

  /** One takes about 200 bytes. */
  private static final int MOST_POSTS = 32_768;

  private static final int MOST_POSTS_OF_A_NODE = 4096;
  private static final int MOST_WITH_UNCHECKED_TOKENS = 64;

  private record Sender(int node, String token, boolean isChecked) {}

  private final Host host;
  private final Peers peers;

  /** Each has a thread that tells them. */
  private final Map<Sender, UntoldRefusals> untold = new HashMap<>();

  RefusalNotices(Host host, Peers peers) {
    this.host = host;
    this.peers = peers;
  }

  static boolean isOne(Request request) {
    return request.relayed() && request.parameters().containsKey(REFUSED);
  }

  static boolean isTargetOfOne(String target) {
    return target.contains("?" + REFUSED + "=");
  }

  /** Takes in another process's notice. */
  NodeSource.Answer hear(Request request, NodeSource source) throws IOException {
    String body = new String(request.body(MOST_BYTES, "a notice is far smaller"), UTF_8);
    return host.refusals().hear(String.valueOf(request.parameters().get(REFUSED)), body, source);
  }

  /** This never blocks. The result says whether a leader has saved the news at the first try. */
  CompletableFuture<Boolean> tell(int node, String why, RefusedPost post, String token) {
    return tell(new Sender(node, token, true), why, post);
  }

  /** The same where the token may be a stranger's, which only a leader that knows it can say. */
  void tellUnchecked(int node, String why, RefusedPost post, String token) {
    host.refusals().ledHere(node).ifPresent(source -> source.refused(why));
    var _ = tell(new Sender(node, token, false), why, post);
  }

  private synchronized CompletableFuture<Boolean> tell(
      Sender sender, String why, RefusedPost post) {
    var tried = new CompletableFuture<Boolean>();
    boolean isFirst = !untold.containsKey(sender);
    if (!isFirst || sender.isChecked || untold.size() < MOST_WITH_UNCHECKED_TOKENS) {
      UntoldRefusals refusals = untold.computeIfAbsent(sender, _ -> new UntoldRefusals(room()));
      refusals.add(Excerpts.of(why, LONGEST_REASON), post);
      if (isFirst) {
        Thread.startVirtualThread(() -> tellAll(sender, refusals, tried));
        return tried;
      }
    }
    return CompletableFuture.completedFuture(false);
  }

  private int room() {
    int nodes = host.cluster().sources().all().stream().mapToInt(it -> it.nodes().size()).sum();
    return Math.clamp(MOST_POSTS / nodes, 16, MOST_POSTS_OF_A_NODE);
  }

  private void tellAll(Sender sender, UntoldRefusals refusals, CompletableFuture<Boolean> tried) {
    try {
      while (!isOver(sender, refusals)) {
        Notice notice = refusals.next().orElseThrow();
        boolean isSettled = send(sender, notice);
        tried.complete(isSettled);
        if (isSettled) {
          refusals.told(notice);
        } else {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MS));
        }
      }
    } finally {
      tried.complete(false);
      synchronized (this) {
        untold.remove(sender, refusals);
      }
    }
  }

  private synchronized boolean isOver(Sender sender, UntoldRefusals refusals) {
    return (host.isClosed() || refusals.isEmpty()) && untold.remove(sender, refusals);
  }

  /** Returns false if another attempt may do better. */
  private boolean send(Sender sender, Notice notice) {
    if (vouches(host.name(), sender, notice)) {
      return true;
    }
    String target =
        "/v1/nodes/%s/events?%s=%s"
            .formatted(
                host.cluster().nameOf(sender.node),
                REFUSED,
                URLEncoder.encode(notice.why(), UTF_8));
    int denials = 0;
    for (String seat : host.cluster().seats().of(sender.node)) {
      try (PeerAnswer answer = peers.call(seat, target, notice.body(), sender.token, SILENCE_MS)) {
        int status = answer.status();
        boolean isDenied = status == 401 || status == 403;
        if (status == 200 || status == 409 || (isDenied && vouches(seat, sender, notice))) {
          return true;
        }
        // One seat's file of tokens may be older than the leader's.
        if (isDenied && !sender.isChecked && ++denials > 1) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean vouches(String seat, Sender sender, Notice notice) {
    return sender.isChecked && host.refusals().vouch(seat, sender.node, notice, SILENCE_MS);
  }
}
