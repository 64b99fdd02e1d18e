package obligo.verdicts;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.model.Layout;
import obligo.verdicts.Message.Known;
import obligo.verdicts.Message.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a partition's <b>horizon</b>, the first epoch that it may not log, ahead of its owners. The
 * horizon moves only as far as every partition has made a {@link Promise} for its newest version.
 *
 * <p>A partition that is put back with its memory cannot tell that by itself, nor by a clock. But a
 * promise is about epochs, so those that come back with it are still true, and it gets no new one
 * from a partition that has a later version.
 */
final class Horizon {
  /** The usual margin of a change of rules, so that under load a change starts no later. */
  private static final int LEAD_MS = 5_000;

  private static final int RENEW_MS = 1_000;
  private static final int REPEAT_MS = 200;
  private static final int UNKNOWN = -1;

  private final Layout layout;
  private final int partition;
  private final int leadEpochs;
  private final int renewEpochs;
  private final Consumer<Message> toTheLog;
  private final VerdictLogServer.Listener listener;

  /** By partition: how far it has promised, for the newest version that this one has. */
  private final long[] promised;

  /** By partition: the replica that spoke last. */
  private final int[] replicas;

  private @Nullable Known version;
  private long reached;
  private long wanted;
  private long proposed;
  private long dueMs = Long.MAX_VALUE;

  /** When it began to want more than it has, or last got some of that. */
  private long waitingSinceMs;

  Horizon(
      Layout layout,
      int partition,
      int epochMs,
      Consumer<Message> toTheLog,
      VerdictLogServer.Listener listener) {
    this.layout = layout;
    this.partition = partition;
    this.toTheLog = toTheLog;
    this.listener = listener;
    leadEpochs = Math.ceilDiv(LEAD_MS, epochMs);
    renewEpochs = Math.ceilDiv(RENEW_MS, epochMs);
    promised = new long[layout.partitions()];
    replicas = new int[layout.partitions()];
    Arrays.fill(replicas, UNKNOWN);
  }

  /** An owner has declared the epochs before this one. */
  void reach(long end, long nowMs) {
    reached = Math.max(reached, end);
    // All partitions round alike, so that one promise of each serves them all.
    long ahead = Math.min(Math.floorDiv(end + leadEpochs, renewEpochs) * renewEpochs, FOREVER);
    if (ahead > wanted) {
      waitingSinceMs = wanted <= proposed ? nowMs : waitingSinceMs;
      wanted = ahead;
      // With time in hand it saves packets, since the others follow its promise unasked.
      ask(nowMs, /* othersToo= */ end + renewEpochs > proposed);
    }
  }

  /** Takes the promise that this partition's state machine has committed. */
  void stand(Promise own, long nowMs) {
    boolean isNewVersion = !own.version().equals(version);
    if (isNewVersion) {
      version = own.version();
      Arrays.fill(promised, 0);
      proposed = 0;
      waitingSinceMs = nowMs;
    }
    promised[partition] = own.epoch();
    for (int other = 0; other < promised.length; other++) {
      if (other != partition) {
        tell(other, 0);
      }
    }
    if (isNewVersion) {
      ask(nowMs, /* othersToo= */ true);
    }
    advance(nowMs);
  }

  void receive(int other, int replica, Promise theirs, long nowMs) {
    replicas[other] = replica;
    boolean isSame = theirs.version().equals(version);
    long asked = Math.max(theirs.epoch(), theirs.wanted());
    if (isSame && asked > promised[partition]) {
      toTheLog.accept(new Promise(theirs.version(), asked, 0));
    } else if (theirs.wanted() > 0) {
      tell(other, 0);
    }
    if (isSame) {
      promised[other] = Math.max(promised[other], theirs.epoch());
      advance(nowMs);
    }
  }

  /** Whether that has the number of this partition's newest version, but is another. */
  boolean contradicts(Known theirs) {
    return version != null && theirs.version() == version.version() && !theirs.equals(version);
  }

  /** The other partitions for whose promises records have waited longer than a failover takes. */
  List<Integer> awaited(long nowMs) {
    return IntStream.range(0, promised.length)
        .filter(other -> other != partition && promised[other] < reached)
        .filter(_ -> version != null && nowMs - waitingSinceMs >= LEAD_MS)
        .boxed()
        .toList();
  }

  /** Tells every other partition this one's promise again, and so its version. */
  void repeat() {
    for (int other = 0; other < promised.length; other++) {
      if (other != partition) {
        replicas[other] = UNKNOWN;
        tell(other, 0);
      }
    }
  }

  /** Returns when to call again. */
  long step(long nowMs) {
    if (nowMs >= dueMs) {
      for (int other = 0; other < promised.length; other++) {
        if (promised[other] < wanted) {
          replicas[other] = UNKNOWN;
        }
      }
      ask(nowMs, /* othersToo= */ true);
    }
    return dueMs;
  }

  private void ask(long nowMs, boolean othersToo) {
    dueMs = Long.MAX_VALUE;
    for (int each = 0; version != null && each < promised.length; each++) {
      if (promised[each] < wanted) {
        dueMs = nowMs + REPEAT_MS;
        if (each == partition) {
          toTheLog.accept(new Promise(version, wanted, 0));
        } else if (othersToo) {
          tell(each, wanted);
        }
      }
    }
  }

  private void tell(int other, long wantedOfIt) {
    if (version == null) {
      return;
    }
    byte[] message = new Promise(version, promised[partition], wantedOfIt).toBytes();
    if (replicas[other] == UNKNOWN) {
      listener.sendToEveryReplica(layout.hub(other), message);
    } else {
      listener.send(layout.hub(other), replicas[other], message, true);
    }
  }

  private void advance(long nowMs) {
    long least = Arrays.stream(promised).min().orElseThrow();
    if (version != null && least > proposed) {
      proposed = least;
      waitingSinceMs = nowMs;
      toTheLog.accept(new Message.Advance(version, least));
    }
  }
}
