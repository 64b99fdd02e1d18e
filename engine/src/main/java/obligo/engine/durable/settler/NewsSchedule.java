package obligo.engine.durable.settler;

import java.util.Arrays;
import java.util.stream.IntStream;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Source;
import obligo.model.Epochs;
import obligo.protocol.Frontier;
import obligo.protocol.Lasting;

/**
 * When a {@link Feed} tells its owner of silence, and which frontier it then tells.
 *
 * <p>Silence is told when it reaches a deadline of the owner's, and otherwise only at a
 * <b>heartbeat</b>, which lets journals be trimmed. A frontier may say less than is known, as if
 * some members were slower. So those that are about level are told as one epoch, and news does not
 * grow with its group.
 */
final class NewsSchedule {
  /** Silence waits so long for that of the next epoch, or of the other members. */
  private static final int SILENCE_WAIT_MS = 110;

  /** The second keeper matters only while the first is away, and so speaks less often. */
  private static final int SECOND_KEEPERS_REST_MS = 550;

  /** Nodes that have ended no epoch for so long say where they stopped, for the owner's status. */
  private static final int EPOCHS_OF_A_PAUSE = 6;

  private static final int LEVEL_EPOCHS = 5;

  private static final long NEVER = Long.MAX_VALUE;
  private static final long UNTIMED = Long.MIN_VALUE;

  private final int[] nodes;
  private final long heartbeatEpochs;
  private final long pauseMs;
  private final boolean isSecondKeeper;

  /** For each node: the feed has all matches through this epoch. */
  private final long[] through;

  /** And the last epoch of those matches. */
  private final long[] matched;

  private Frontier told;
  private Lasting.Due due = new Lasting.Due(-1, -1);
  private long heartbeat;

  /** News is due at once when no node is short of this epoch. */
  private long goal;

  private int nodesShort;
  private boolean hasMoved;
  private boolean isExactDue;

  /** Whether matches have gone ahead of the frontier that was told. */
  private boolean isAhead;

  /** Whether some node has reached a deadline or the heartbeat, which has not been told. */
  private boolean isAwaited;

  /** When the nodes will count as paused, or {@link #UNTIMED} if one has only just moved. */
  private long pauseAtMs = NEVER;

  private long waitUntilMs = NEVER;
  private long restUntilMs = Long.MIN_VALUE;

  NewsSchedule(Source source, Frontier start, DurableContext context) {
    pauseMs = (long) EPOCHS_OF_A_PAUSE * context.epochMs();
    nodes = source.nodes();
    isSecondKeeper = source.isSecondKeeper();
    heartbeatEpochs = context.durability().epochsOfAHeartbeat();
    told = start;
    through = Arrays.stream(nodes).mapToLong(start::at).toArray();
    matched = through.clone();
    plan();
  }

  long through(int node) {
    return through[Arrays.binarySearch(nodes, node)];
  }

  void noteMatch(int node, long epoch) {
    int at = Arrays.binarySearch(nodes, node);
    matched[at] = Math.max(matched[at], epoch);
  }

  void advance(int node, long epoch) {
    int at = Arrays.binarySearch(nodes, node);
    nodesShort -= through[at] < goal && goal <= epoch ? 1 : 0;
    through[at] = epoch;
    hasMoved = true;
    pauseAtMs = UNTIMED;
    isAwaited |= epoch >= firstAwaited();
  }

  void expect(Lasting.Due next) {

    due = next;
    plan();
    isAwaited = Arrays.stream(through).anyMatch(epoch -> epoch >= firstAwaited());
  }

  /**
   * When the next news should leave, given whether the feed holds a match, and a gap. A gap has an
   * owner review all its rows, so that of a member waits for those of others, as silence does.
   */
  long dueMs(boolean hasMatches, boolean hasGaps, long nowMs) {
    boolean hasFacts = hasMatches || (hasGaps && nodes.length == 1);
    pauseAtMs = pauseAtMs == UNTIMED ? nowMs + pauseMs : pauseAtMs;
    if (pauseAtMs <= nowMs) {
      pauseAtMs = NEVER;
      isExactDue = !frontier(/* isExact= */ true).equals(told);
    }
    if (nodesShort == 0 || isExactDue || ((hasFacts || isAhead) && hasMoved)) {
      return restUntilMs;
    }
    waitUntilMs = isAwaited || hasGaps ? Math.min(waitUntilMs, nowMs + SILENCE_WAIT_MS) : NEVER;
    if (!hasGaps
        && Math.max(waitUntilMs, restUntilMs) <= nowMs
        && frontier(/* isExact= */ false).equals(told)) {
      isAwaited = false;
      waitUntilMs = NEVER;
    }
    return Math.max(Math.min(waitUntilMs, pauseAtMs), restUntilMs);
  }

  void rest(long nowMs) {
    restUntilMs = nowMs + (isSecondKeeper ? SECOND_KEEPERS_REST_MS : 0);
  }

  /** The frontier of the news that is leaving now. It covers all matches of whole epochs. */
  Frontier tell(boolean isExact) {
    told = frontier(isExact || isExactDue);
    isExactDue = false;
    hasMoved = false;
    isAhead = IntStream.range(0, nodes.length).anyMatch(at -> matched[at] > through[at]);
    isAwaited = false;
    waitUntilMs = NEVER;
    plan();
    return told;
  }

  private Frontier frontier(boolean isExact) {
    long median = Frontier.medianOf(through);
    long level = median;
    boolean doesEachMatter = isExact;
    for (long epoch : through) {
      level = epoch >= median - LEVEL_EPOCHS ? Math.min(level, epoch) : level;
      doesEachMatter |= epoch >= due.ofAny() && due.ofAny() < Epochs.FOREVER;
    }
    long[] epochs = through.clone();
    for (int at = 0; !doesEachMatter && at < nodes.length; at++) {
      if (through[at] <= median + LEVEL_EPOCHS) {
        long needed = Math.max(level, Math.max(told.at(nodes[at]), matched[at]));
        epochs[at] = Math.min(through[at], needed);
      }
    }
    return Frontier.of(nodes, epochs);
  }

  /** All owners get their heartbeats in the same epochs, so a successor serves them together. */
  private void plan() {
    long newest = 0;
    for (int node : nodes) {
      newest = told.at(node) < Epochs.FOREVER ? Math.max(newest, told.at(node)) : newest;
    }
    heartbeat = (newest / heartbeatEpochs + 1) * heartbeatEpochs;
    long ofTheLast = (Math.max(0, told.least()) / heartbeatEpochs + 1) * heartbeatEpochs;
    goal = Math.max(told.least() + 1, Math.min(due.ofAll(), ofTheLast));
    // All nodes tell of silence in the same epochs, so that one record takes all the verdicts.
    goal |= nodes.length == 1 ? 1 : 0;
    nodesShort = (int) Arrays.stream(through).filter(epoch -> epoch < goal).count();
  }

  private long firstAwaited() {
    return Math.min(heartbeat, Math.min(due.ofAll(), due.ofAny()));
  }
}
