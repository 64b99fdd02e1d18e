package obligo.node.host;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.records.UntoldRefusals.Notice;
import obligo.storage.Outcome;
import obligo.storage.Transport;

/**
 * Brings a notice of refused posts to their node's leader on the word of the refusing process,
 * which had checked their token. The copy port knows it by its certificate.
 *
 * <pre>
 * request = TAG node why body
 * reply   = isSettled
 * </pre>
 */
public final class RefusalCalls {
  private static final int TAG = CallKind.REFUSAL.tag();

  private final String self;
  private final IntFunction<Optional<JournalReplica>> journals;
  private final AgreedClock clock;
  private final Transport transport;

  RefusalCalls(
      String self,
      IntFunction<Optional<JournalReplica>> journals,
      AgreedClock clock,
      Transport transport) {
    this.self = self;
    this.journals = journals;
    this.clock = clock;
    this.transport = transport;
  }

  /** Returns whether that seat leads and has saved the news, or the node has closed. */
  public boolean vouch(String seat, int node, Notice notice, long patienceMs) {
    if (seat.equals(self)) {
      return settles(node, notice.why(), notice.body());
    }
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeVarint(node);
    out.writeText(notice.why());
    out.writeText(notice.body());
    return transport
        .call(seat, TAG, out.toByteArray())
        .orTimeout(patienceMs, TimeUnit.MILLISECONDS)
        .handle((reply, failure) -> failure == null && new ByteReader(reply).readBool())
        .join();
  }

  CompletableFuture<byte[]> serve(byte[] request) {
    return CompletableFuture.supplyAsync(
        () -> {
          var in = new ByteReader(request);
          var _ = in.readVarint();
          var out = new ByteWriter();
          out.writeBool(settles(in.readInt(), in.readText(), in.readText()));
          return out.toByteArray();
        },
        Thread::startVirtualThread);
  }

  private boolean settles(int node, String why, String body) {
    return ledHere(node)
        .map(source -> hear(why, body, source))
        .filter(RefusalCalls::isFinal)
        .isPresent();
  }

  /** Whether the news is saved, or the node has closed. */
  static boolean isFinal(NodeSource.Answer answer) {
    return answer instanceof NodeSource.Saved
        || answer instanceof NodeSource.NotSaved(Outcome.Refused _);
  }

  /** Takes in a notice, however it has come. It blocks until that is saved. */
  public NodeSource.Answer hear(String why, String body, NodeSource source) {
    long latestMs = clock.nowMs() + source.source().timing().maxAheadMs();
    return source.refusedEarlier(why, Notice.parse(body, latestMs));
  }

  public Optional<NodeSource> ledHere(int node) {
    return journals.apply(node).filter(JournalReplica::leading).flatMap(JournalReplica::source);
  }
}
