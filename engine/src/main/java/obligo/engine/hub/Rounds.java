package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import obligo.protocol.Peers;

/**
 * When a router acts. Nodes write to it every other epoch, at about the same time, so a round
 * serves them all with one packet each way for each of two legs:
 *
 * <pre>
 * phase      lasts                                         and ends with
 * idle       until there is news
 * gathering  until all nodes have spoken, or a fixed time  asking the nodes
 * asking     until those have replied, or for a fixed time answering the owners
 * </pre>
 *
 * <p>A node that is slow misses the round, and its news begins another, or is passed on in the
 * midst of one. One that is known to be late is not waited for at all. A <b>straggler</b> has
 * missed a whole turn, and its news has no time left for a round: its answers are passed on at
 * once, and its obligations hardly wait.
 */
final class Rounds {
  /** A save, a link between sites and a busy node's work differ by about so much. */
  static final long GATHER_MS = 45;

  /** Gathering goes on for this long in all while messages wait for their keys to be spelt. */
  private static final long SPELLING_MS = 100;

  /** A round trip between sites, and some time to work. */
  static final long REPLY_MS = 60;

  /** A relayed round trip between sites. What comes later has waited for its node's next turn. */
  private static final long PROMPT_MS = 125;

  /** While a rule with several steps is being served, this takes the place of both. */
  private static final long HURRIED_MS = 10;

  /** Both hurry and lateness are forgotten so long after they last showed. */
  private static final long MEMORY_MS = 2_000;

  /** An overloaded hub has stragglers all the time, and hurries for one only so often. */
  private static final long STRAGGLER_EVERY_MS = 100;

  private static final long NEVER = Long.MAX_VALUE;

  /** What a router is to do. */
  enum Act {
    WAIT,
    ASK,
    ANSWER
  }

  private final Int2LongOpenHashMap lateUntilMs = new Int2LongOpenHashMap();
  private long nowMs;
  private long sinceMs;
  private long askAtMs = NEVER;
  private long askByMs = NEVER;
  private long answerAtMs = NEVER;
  private long hurryUntilMs = Long.MIN_VALUE;
  private long number;
  private int awaitedReplies;

  /** Whether a reply has missed its round, so that some owners have waited long enough. */
  private boolean hasLateReply;

  /** When such a reply is passed on, since it must not wait for the next round's replies too. */
  private long passOnAtMs = NEVER;

  /** The last round that such a reply broke into. An overloaded hub has them all the time. */
  private long passedOnIn;

  /** If it is no later than this, a reply that has just come unawaited was prompt. */
  private long promptByMs = Long.MIN_VALUE;

  private boolean hasStraggler;
  private long nextStragglerMs = Long.MIN_VALUE;

  Rounds() {
    lateUntilMs.defaultReturnValue(Long.MIN_VALUE);
  }

  /**
   * Moves on to the phase that is due. Call it again after acting.
   *
   * @param newsAtMs since when there has been something to pass on, or will be; the least long if
   *     that is not known
   */
  Act advance(long timeMs, long newsAtMs, Peers peers) {
    nowMs = timeMs;
    hasLateReply |= nowMs <= promptByMs;
    promptByMs = Long.MIN_VALUE;
    boolean mustHurry = hasStraggler && nowMs >= nextStragglerMs && !isHurried();
    hasStraggler = false;
    if (mustHurry) {
      nextStragglerMs = nowMs + STRAGGLER_EVERY_MS;
      // Answers leave now, and must not cut the next turn's gathering short.
      hasLateReply |= newsAtMs != Long.MIN_VALUE && newsAtMs <= nowMs;
      return Act.ANSWER;
    }
    if (answerAtMs != NEVER) {
      boolean isOver = awaitedReplies == 0 || nowMs >= answerAtMs;
      if (hasLateReply && passedOnIn < number) {
        passedOnIn = number;
        passOnAtMs = Math.min(passOnAtMs, nowMs + HURRIED_MS);
      }
      if (!isOver && nowMs < passOnAtMs) {
        return Act.WAIT;
      }
      answerAtMs = isOver ? NEVER : answerAtMs;
      hasLateReply = false;
      passOnAtMs = NEVER;
      return Act.ANSWER;
    }
    boolean isMoreComing = peers.isMoreComing();
    if (askAtMs == NEVER && (newsAtMs <= nowMs || isMoreComing)) {
      // News that came while the last round was asking has had that time to gather.
      sinceMs = newsAtMs == Long.MIN_VALUE ? nowMs : Math.min(newsAtMs, nowMs);
      askAtMs = sinceMs + GATHER_MS;
      askByMs = sinceMs + SPELLING_MS;
    }
    if (askAtMs != NEVER && (isHurried() || hasLateReply)) {
      askAtMs = Math.min(askAtMs, nowMs + HURRIED_MS);
      askByMs = askAtMs;
      passOnAtMs = hasLateReply && !isHurried() ? Math.min(passOnAtMs, askAtMs) : passOnAtMs;
      hasLateReply = false;
    }
    if (askAtMs != NEVER && nowMs < askAtMs && peers.haveAllSpokenSince(sinceMs)) {
      askAtMs = nowMs;
    }
    if (askAtMs == NEVER || nowMs < (isMoreComing ? askByMs : askAtMs)) {
      return Act.WAIT;
    }
    askAtMs = NEVER;
    answerAtMs = nowMs + (isHurried() ? HURRIED_MS : REPLY_MS + peers.relayWaitMs());
    number++;
    awaitedReplies = 0;
    return Act.ASK;
  }

  /** The time of the last advance. */
  long nowMs() {
    return nowMs;
  }

  /** When to advance again, after being told to wait, if nothing arrives. */
  long dueMs(long newsAtMs) {
    return answerAtMs != NEVER
        ? Math.min(answerAtMs, passOnAtMs)
        : askAtMs == NEVER ? newsAtMs : nowMs < askAtMs ? askAtMs : askByMs;
  }

  /** Has this round wait for a node's reply. Returns what is to run when that comes. */
  Runnable awaitReply() {
    long round = number;
    awaitedReplies++;
    return () -> {
      boolean isInTime = isAsking(round);
      awaitedReplies -= isInTime ? 1 : 0;
      hasLateReply |= !isInTime;
    };
  }

  /** The same for a reply that the round does not wait for, but that may come at once. */
  Runnable allowReply() {
    long byMs = nowMs + PROMPT_MS;
    long round = number;
    return () -> promptByMs = isAsking(round) ? promptByMs : Math.max(promptByMs, byMs);
  }

  private boolean isAsking(long round) {
    return round == number && answerAtMs != NEVER;
  }

  /** Notes an answer that owners have waited for since an earlier round. */
  void noteLateReply() {
    hasLateReply = true;
  }

  void noteStraggler() {
    hasStraggler = true;
  }

  /** Notes that something is being served which has no time for rounds. */
  void hurry() {
    hurryUntilMs = nowMs + MEMORY_MS;
  }

  private boolean isHurried() {
    return nowMs < hurryUntilMs;
  }

  void noteLate(int node) {
    lateUntilMs.put(node, nowMs + MEMORY_MS);
  }

  boolean isLate(int node) {
    return nowMs < lateUntilMs.get(node);
  }
}
