package obligo.node.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.storage.SourceJournal;
import obligo.storage.journal.Frontier;

/** A journal in memory. Saves take time, and a change of leader may keep or drop the unsaved. */
final class SimulatedJournal {
  private record Post(SourceJournal.Extent extent, byte[] bytes) {}

  private record Unsaved(Runnable commit, CompletableFuture<Void> saved) {}

  final List<Batch> batches = new ArrayList<>();
  boolean marksRepeats = true;
  boolean isFull;

  private final VirtualTime time;
  private final List<Post> posts = new ArrayList<>();
  private Frontier frontier;
  private Optional<byte[]> position = Optional.empty();
  private long stalledUntilMs;

  SimulatedJournal(VirtualTime time, long firstEpoch) {
    this.time = time;
    frontier = Frontier.before(firstEpoch);
  }

  Frontier frontier() {
    return frontier;
  }

  /** Gives a way to put back what it holds now, while it has no leader. */
  Runnable backUp() {
    List<Batch> itsBatches = List.copyOf(batches);
    List<Post> itsPosts = List.copyOf(posts);
    Frontier itsFrontier = frontier;
    Optional<byte[]> itsPosition = position;
    return () -> {
      batches.clear();
      batches.addAll(itsBatches);
      posts.clear();
      posts.addAll(itsPosts);
      frontier = itsFrontier;
      position = itsPosition;
    };
  }

  /** It begins empty, after a stand-in's gap. Its {@link #batches} stay, as they were judged. */
  void loseAll(long gapThrough) {
    long from = frontier.next().epoch();
    batches.add(new Batch(from, 0, List.of(), Batch.End.GAP, gapThrough, false, false));
    frontier = Frontier.before(gapThrough + 1);
    posts.clear();
    position = Optional.empty();
  }

  void stallFor(long ms) {
    stalledUntilMs = Math.max(stalledUntilMs, time.nowMs() + ms);
  }

  /** One leader's use of it. */
  final class Term implements SourceJournal {
    private final BooleanSupplier hasASilentReplica;
    private final Deque<Unsaved> unsaved = new ArrayDeque<>();
    private boolean isOver;

    Term(BooleanSupplier hasASilentReplica) {
      this.hasASilentReplica = hasASilentReplica;
    }

    @Override
    public CompletableFuture<?> savePost(Extent extent, byte[] post, List<DelayedEvent> late) {
      return save(() -> posts.add(new Post(extent, post)));
    }

    /** It keeps only the posts that a journal must. */
    @Override
    public CompletableFuture<?> saveSeal(List<Batch> sealed, long keepFromStamp, byte[] after) {
      return save(
          () -> {
            batches.addAll(sealed);
            frontier = new Frontier(sealed.getLast().next(), sealed.getLast().close());
            position = Optional.of(after);
            posts.removeIf(
                it ->
                    it.extent.throughEpoch() < sealedBefore() && it.extent.stamp() < keepFromStamp);
          });
    }

    private CompletableFuture<?> save(Runnable commit) {
      unsaved.add(new Unsaved(commit, new Saving<>()));
      time.after(time.between(1, 15), this::commitOne);
      return unsaved.getLast().saved;
    }

    private void commitOne() {
      if (time.nowMs() < stalledUntilMs) {
        time.after(stalledUntilMs - time.nowMs(), this::commitOne);
      } else if (!isOver && !unsaved.isEmpty()) {
        commitFirst();
      }
    }

    private void commitFirst() {
      Unsaved first = unsaved.remove();
      first.commit.run();
      first.saved.complete(null);
    }

    /** Nothing can wait in virtual time, so to join one saves it at once. */
    private final class Saving<T> extends CompletableFuture<T> {
      @Override
      public <U> CompletableFuture<U> newIncompleteFuture() {
        return new Saving<>();
      }

      @Override
      public T join() {
        while (!isDone()) {
          commitFirst();
        }
        return super.join();
      }
    }

    @Override
    public void end(String reason) {
      isOver = true;
      unsaved.stream().limit(time.between(0, unsaved.size())).forEach(it -> it.commit.run());
      unsaved.forEach(it -> it.saved.completeExceptionally(new IllegalStateException(reason)));
    }

    @Override
    public boolean isOver() {
      return isOver;
    }

    @Override
    public boolean hasASilentReplica() {
      return hasASilentReplica.getAsBoolean();
    }

    @Override
    public Frontier frontier() {
      return frontier;
    }

    @Override
    public Optional<byte[]> position() {
      return position;
    }

    @Override
    public boolean marksRepeats() {
      return marksRepeats;
    }

    @Override
    public long sealedBefore() {
      return position.isEmpty() ? 0 : frontier.next().epoch();
    }

    @Override
    public Optional<String> whyFull() {
      return Optional.of("the disk is full").filter(_ -> isFull);
    }

    @Override
    public void readAll(Consumer<byte[]> reader) {
      posts.forEach(post -> reader.accept(post.bytes));
    }

    @Override
    public void read(long fromEpoch, long throughEpoch, Consumer<byte[]> reader) {
      readAll(reader);
    }
  }
}
