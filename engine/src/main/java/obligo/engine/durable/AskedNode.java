package obligo.engine.durable;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import obligo.model.BadInput;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting;
import obligo.protocol.Lasting.Cursor;
import obligo.protocol.Lasting.Tag;
import org.jspecify.annotations.Nullable;

/** An owner's session with one node that has its lasting obligations. */
final class AskedNode {
  /**
   * A batch is answered after the settler's next commit, so this bounds the rows for each commit.
   */
  private static final int MOST_UNANSWERED_ROWS = 1 << 17;

  private static final int MOST_UNANSWERED_BATCHES = 64;

  private record Unanswered(List<Tag> tags, int weight) {}

  private final DurableContext context;
  private final int node;
  private final Heard heard;
  private final Releases releases;
  private final Deque<Unanswered> unanswered = new ArrayDeque<>();
  private final Deque<Lasting.News> inbox = new ArrayDeque<>();

  /** The first instance that this session has not asked about. Null until the node has resumed. */
  private @Nullable InstanceId firstUnasked;

  private @Nullable Cursor written;
  private long matchesSinceWritten;

  AskedNode(DurableContext context, int node, Heard heard, InstanceTable instances) {
    releases = new Releases(context.tables(), instances, node);
    this.context = context;
    this.node = node;
    this.heard = heard;
    restart();
  }

  int node() {
    return node;
  }

  Heard heard() {
    return heard;
  }

  void restart() {
    unanswered.clear();
    inbox.clear();
    releases.restart();
    firstUnasked = null;
    send(new Lasting.Resume(heard.cursor()));
  }

  void receive(Lasting.ToOwner frame) {
    if ((frame instanceof Lasting.Resumed) != (firstUnasked == null)) {
      throw new BadInput("An answer about lasting obligations is out of turn");
    }
    switch (frame) {
      case Lasting.Resumed(boolean kept, long mark) -> {
        if (!kept) {
          heard.beginAgain(mark);
        }
        firstUnasked = heard.cursor().end();
      }
      case Lasting.News news -> inbox.add(news);
      case Lasting.Released _ -> releases.noteSaved();
    }
  }

  /** Where its next batch begins, or null if it can take none now. */
  @Nullable InstanceId asksFrom() {
    boolean hasCredit =
        unanswered.size() < MOST_UNANSWERED_BATCHES
            && unanswered.stream().mapToInt(Unanswered::weight).sum() < MOST_UNANSWERED_ROWS;
    return hasCredit ? firstUnasked : null;
  }

  /** Sends all that the instances from {@link #asksFrom} up to {@code end} ask of this node. */
  void ask(Lasting.@Nullable Keep batch, InstanceId end) {
    firstUnasked = end;
    if (batch != null) {
      var weight = new Weight();
      for (int row = 0; row < batch.tags().size(); row++) {
        weight.add(batch.obligations().arguments(row));
      }
      unanswered.add(new Unanswered(batch.tags(), weight.rows()));
      send(batch);
    }
    skipThoseThatAskNothing();
  }

  Releases releases() {
    return releases;
  }

  /** The instances of the next {@link #release}, which is owed unless there are none. */
  List<StoredInstance> takeReleased() {
    return firstUnasked == null ? List.of() : releases.take();
  }

  void release(Lasting.Keep batch) {
    send(new Lasting.Release(batch.obligations(), batch.tags()));
  }

  boolean hasNews() {
    return !inbox.isEmpty();
  }

  Lasting.News nextNews() {
    return inbox.remove();
  }

  /** Moves the cursor by this news, and returns the batch that it now includes, if any. */
  List<Tag> follow(Lasting.News news) {
    matchesSinceWritten += Weight.of(news.answers().matches());
    Cursor was = heard.cursor();
    long through = news.answers().coverage().through();
    if (through < was.through() || (news.mark() != Cursor.NO_MARK && unanswered.isEmpty())) {
      throw new IllegalStateException("Node " + node + " answers what was not asked, at " + was);
    } else if (news.mark() == Cursor.NO_MARK) {
      heard.moveTo(new Cursor(was.mark(), was.end(), through));
      return List.of();
    }
    List<Tag> batch = unanswered.remove().tags();
    heard.moveTo(new Cursor(news.mark(), batch.getLast().instance().next(), through));
    skipThoseThatAskNothing();
    return batch;
  }

  /** Whether its {@link Feed} would soon pause until this owner has saved what it has heard. */
  boolean isShortOfCredit() {
    return matchesSinceWritten >= Feed.MOST_UNSAVED / 4;
  }

  boolean isWritten() {
    return heard.cursor().equals(written);
  }

  /** Writes the cursor, and tells the node once it is saved. The rows must be as far on. */
  void write() {
    long through = heard.cursor().through();
    written = heard.cursor();
    matchesSinceWritten = 0;
    Progress.HEARD.put(context.tables(), node, heard::write);
    context
        .tables()
        .whenSaved(
            () -> {
              if (firstUnasked != null) {
                send(new Lasting.Saved(through));
              }
            });
  }

  private void skipThoseThatAskNothing() {
    Cursor was = heard.cursor();
    if (unanswered.isEmpty() && firstUnasked != null) {
      heard.moveTo(new Cursor(was.mark(), firstUnasked, was.through()));
    }
  }

  private void send(Lasting frame) {
    context.sender().accept(frame, node);
  }
}
