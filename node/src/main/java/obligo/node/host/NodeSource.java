package obligo.node.host;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import obligo.model.BadInput;
import obligo.sources.LiveSource;
import obligo.sources.SourceStatus;
import obligo.sources.batches.RecordCounts;
import obligo.sources.records.RefusedPost;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicRecords;
import obligo.sources.topics.TopicSource;
import obligo.sources.writers.RefusedToken;
import obligo.sources.writers.WriterPosition;
import obligo.storage.Outcome;
import obligo.storage.SerialThread;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the events of one node's source, while this process leads its journal. It has a thread of
 * its own, so that reading the journal back holds up nobody else. Any thread may call it.
 */
public final class NodeSource implements AutoCloseable {
  public static final String CLOSED = "the node is retired, and has closed";

  private static final Logger LOG = LoggerFactory.getLogger(NodeSource.class);
  private static final String SLOW = "the journal is slow";
  private static final String CHANGED = "its source has just been changed; send the post again";
  private static final Answer READ_AGAIN = unavailable("more events may be declared");
  private static final int TICK_MS = 20;
  private static final int FOLLOWERS_TICK_MS = 200;
  private static final int ANSWER_WITHIN_S = 15;

  /** What became of a post. */
  public sealed interface Answer {}

  /** All of it is saved. */
  public record Saved(RecordCounts counts) implements Answer {}

  /** It is not known to be saved, for a reason that a ledger could be given too. */
  public record NotSaved(Outcome why) implements Answer {}

  /** Where an exact writer goes on, and why its post was not taken if there was one. */
  public record WriterIsAt(WriterPosition position, @Nullable String refusal) implements Answer {}

  private final String name;
  private final Supplier<SourceSettings> newestSettings;
  private final AgreedClock clock;
  private final RelayWatch relays;
  private final ProcessWatch processes;
  private final Function<SourceSettings, Optional<SourceTerm>> newTerm;
  private final ScheduledThreadPoolExecutor thread;

  /** In the order of arrival. */
  private final SequencedSet<Arrival> unanswered = new LinkedHashSet<>();

  private volatile @Nullable SourceTerm term;

  /** Those of the term. Only the thread changes them. */
  private volatile SourceSettings settings;

  /** {@code newTerm} gives nothing unless this process leads. */
  NodeSource(
      String name,
      Supplier<SourceSettings> newestSettings,
      SourceTime time,
      Function<SourceSettings, Optional<SourceTerm>> newTerm) {
    clock = time.clock();
    relays = time.newRelayWatch();
    processes = time.processes();
    this.name = name;
    this.newestSettings = newestSettings;
    settings = newestSettings.get();
    this.newTerm = newTerm;
    thread = new SerialThread(Thread.ofPlatform().daemon().name("source-" + name));
    thread.execute(this::tick);
  }

  public Source source() {
    return settings.source();
  }

  /** Those by which a request is to be read. It is taken only if they are still in force then. */
  public SourceSettings settings() {
    return settings;
  }

  /** Whether what these settings refuse may be good by those that are in force. */
  public boolean areOutdated(SourceSettings readBy) {
    var _ = await((_, answer) -> answer.complete(new Saved(RecordCounts.NONE)));
    SourceTerm current = term;
    return !isInForce(readBy) || (current != null && current.awaitsItsSettings());
  }

  private boolean isInForce(SourceSettings readBy) {
    return readBy.versionId() == settings.versionId();
  }

  /** Empty unless it leads. */
  public Optional<SourceStatus> status() {
    return Optional.ofNullable(term).filter(it -> !it.isOver()).flatMap(SourceTerm::status);
  }

  /** Notes that a post has begun. Until that is closed, the clock seals no later time. */
  public synchronized Arrival arrive() {
    unanswered.add(new Arrival());
    return unanswered.getLast();
  }

  /** A post has got an answer other than 200, or none, and its writer may send it again. */
  public void refused(String why) {
    refused(LiveSource.NO_WRITER, why, RefusedPost.unread());
  }

  /** The same, with what is known of the post. */
  public void refused(String writer, String why, RefusedPost post) {
    inTerm(leading -> leading.refused(writer, why, post), () -> {});
  }

  /** The same for a post that may never return. Returns false if a successor might not know. */
  public boolean refusedForGood(String writer, String why, RefusedPost post) {
    return !(await((leading, answer) -> leading.refused(writer, why, post, answer))
        instanceof NotSaved(Outcome.Unavailable _));
  }

  /** Some process has refused these posts. It answers once what is known of them is saved. */
  public Answer refusedEarlier(String why, List<RefusedPost> posts) {
    return await((leading, answer) -> leading.refusedEarlier(why, posts, answer));
  }

  /** Some process has refused these tokens. It answers once what follows from that is saved. */
  Answer refusedTokens(List<RefusedToken> refusals) {
    return await((leading, answer) -> leading.refusedTokens(refusals, answer));
  }

  /** Answers once all that an exact writer's position rests on is saved. */
  public Answer positionOf(String writer) {
    return await((leading, answer) -> leading.tellPosition(writer, null, answer));
  }

  private Answer await(BiConsumer<SourceTerm, CompletableFuture<Answer>> task) {
    var answer = new CompletableFuture<Answer>();
    inTerm(
        leading -> task.accept(leading, answer), () -> answer.complete(unavailable(whyNoTerm())));
    return answer.completeOnTimeout(unavailable(SLOW), ANSWER_WITHIN_S, TimeUnit.SECONDS).join();
  }

  private String whyNoTerm() {
    SourceTerm current = term;
    return current != null && current.awaitsItsSettings()
        ? "the source of " + name + " is being changed, and this process has yet to hear how"
        : "this process has just lost the lead of " + name;
  }

  /** From now on, posts may hang at that process. */
  public void passedOnBy(String process) {
    relays.passedOnBy(process);
  }

  /** Takes no more events, ends the epochs of those that it has as gaps, and closes the node. */
  public void closeNode() {
    inTerm(SourceTerm::beginClosing, () -> {});
  }

  /**
   * Returns once nothing is under way that its journal's promise forbids, and gives an epoch beyond
   * every restatement that it has taken. Empty if that is not known.
   */
  Optional<Long> keepThePromise() {
    var answer = new CompletableFuture<Optional<Long>>();
    thread.execute(
        () -> {
          var _ = run(_ -> {});
          answer.complete(
              source().shape().restatingType() == null
                  ? Optional.of(0L)
                  : Optional.ofNullable(term)
                      .filter(it -> !it.hasLostTheLead())
                      .map(SourceTerm::firstEmptyEpoch));
        });
    return answer.completeOnTimeout(Optional.empty(), ANSWER_WITHIN_S, TimeUnit.SECONDS).join();
  }

  /** See {@link LiveSource#expectTypes}. Empty unless the promise is known to be saved. */
  public Optional<Map<Integer, Long>> expectTypes(int types) {
    return onceSaved(term -> term.expectTypes(types));
  }

  /**
   * Takes what it can of a topic's messages. The answer is as that of {@link #change}.
   *
   * @param schema present if any is passed over. It may throw {@link SchemaUsed.Outdated} then
   */
  public Optional<TopicPosition> feed(
      TopicPost post,
      List<TopicRecords> parts,
      SourceSettings readBy,
      Optional<SchemaUsed> schema) {
    return onceSaved(
        term -> {
          if (!isInForce(readBy)) {
            return term.change((_, _) -> {});
          } else if (!schema.map(term::admits).orElse(true)) {
            throw new SchemaUsed.Outdated();
          }
          return term.feed(post, parts);
        });
  }

  /**
   * Gives the topic's position once the change is saved, or nothing if that is not known. It throws
   * {@link BadInput} if the change is refused.
   */
  public Optional<TopicPosition> change(ObjLongConsumer<TopicSource> change) {
    return onceSaved(term -> term.change(change));
  }

  private <T> Optional<T> onceSaved(Function<SourceTerm, CompletableFuture<T>> task) {
    var answer = new CompletableFuture<Supplier<Optional<T>>>();
    inTerm(
        leading -> {
          try {
            var _ =
                task.apply(leading)
                    .whenComplete((saved, _) -> answer.complete(() -> Optional.ofNullable(saved)));
          } catch (TopicSource.NotHalted refusal) {
            answer.complete(
                () -> {
                  throw new BadInput(String.valueOf(refusal.getMessage()), refusal);
                });
          } catch (SchemaUsed.Outdated outdated) {
            answer.complete(
                () -> {
                  throw outdated;
                });
          }
        },
        () -> answer.complete(Optional::empty));
    return answer
        .completeOnTimeout(Optional::empty, ANSWER_WITHIN_S, TimeUnit.SECONDS)
        .join()
        .get();
  }

  /** One post, from its headers to its answer. */
  public final class Arrival implements AutoCloseable {
    private final long arrivedMs = clock.nowMs();

    public long arrivedMs() {
      return arrivedMs;
    }

    /**
     * Saves all of the records or none. It needs no call of {@link #refused}, whatever it returns.
     *
     * @param token the fingerprint of the post's token
     * @param schema present if any is passed over. It may throw {@link SchemaUsed.Outdated} then
     */
    public Answer save(
        LiveSource.Post post, long token, SourceSettings readBy, Optional<SchemaUsed> schema) {
      Answer answer =
          await(
              (leading, future) -> {
                if (!isInForce(readBy)) {
                  leading.refused(LiveSource.NO_WRITER, CHANGED, RefusedPost.unread());
                  future.complete(unavailable(CHANGED));
                } else if (schema.map(leading::admits).orElse(true)) {
                  leading.saveWithToken(post, token, future);
                } else {
                  future.complete(READ_AGAIN);
                }
              });
      if (answer.equals(unavailable(SLOW))) {
        refused(SLOW);
      } else if (answer.equals(READ_AGAIN)) {
        throw new SchemaUsed.Outdated();
      }
      return answer;
    }

    /** Takes effect on the source's thread, and so after any refusal. */
    @Override
    public void close() {
      inTerm(leading -> leading.answered(arrivedMs), () -> {});
      thread.execute(() -> forget(this));
    }
  }

  static Answer unavailable(String why) {
    return new NotSaved(new Outcome.Unavailable(why));
  }

  private synchronized void forget(Arrival answered) {
    unanswered.remove(answered);
  }

  private synchronized long answeredUntilMs() {
    long nowMs = clock.nowMs();
    return unanswered.isEmpty() ? nowMs : Math.min(nowMs, unanswered.getFirst().arrivedMs);
  }

  private void tick() {
    boolean leads = run(this::lead);
    var _ = thread.schedule(this::tick, leads ? TICK_MS : FOLLOWERS_TICK_MS, TimeUnit.MILLISECONDS);
  }

  private void lead(SourceTerm leading) {
    Source source = source();
    long retryMs = source.timing().retryMs();
    if (!source.isByArrival()) {
      relays.forgetIdle(retryMs);
    }
    relays
        .newlySilent(retryMs)
        .or(() -> processes.newlySilent(retryMs))
        .ifPresent(leading::postsMayHangAt);
    leading.tick(answeredUntilMs());
  }

  private void inTerm(Consumer<SourceTerm> task, Runnable otherwise) {
    thread.execute(
        () -> {
          if (!run(task)) {
            otherwise.run();
          }
        });
  }

  /** Returns whether the task was done, which takes the lead. */
  private boolean run(Consumer<SourceTerm> task) {
    SourceTerm current = term;
    try {
      SourceSettings newest = newestSettings.get();
      if (!isInForce(newest)) {
        LOG.info("The source of {} is now that of version {}", name, newest.version());
      }
      if (!isInForce(newest) || (current != null && current.mustStopForAChange())) {
        // A change is a failover within the process: a new term starts from the journal alone.
        Optional.ofNullable(current).ifPresent(SourceTerm::awaitAllSaved);
        term = current = null;
        settings = newest;
      }
      if (current == null || current.isOver()) {
        term = current = newTerm.apply(settings).filter(it -> !it.isOver()).orElse(null);
        if (current == null) {
          return false;
        }
        current.begin();
      }
      if (current.awaitsItsSettings()) {
        return false;
      }
      task.accept(current);
      return true;
    } catch (IOException | RuntimeException e) {
      // Its memory may no longer agree with the journal. A successor starts from the journal alone.
      LOG.error("The source of {} failed, and gives up the lead", name, e);
      if (current != null) {
        current.end("its source failed");
      }
      return false;
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
