package obligo.engine.durable.owner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.Source;
import obligo.engine.durable.rows.Weight;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.protocol.Frontier;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting;
import obligo.protocol.Lasting.Cursor;
import obligo.protocol.Lasting.Tag;
import org.jspecify.annotations.Nullable;

/** An owner's session with one {@link Source} that has its lasting obligations. */
public final class AskedSource {
  /**
   * A batch is answered after the settler's next commit, so this bounds the rows for each commit.
   */
  public static final int MOST_UNANSWERED_ROWS = 1 << 17;

  private static final int MOST_UNANSWERED_BATCHES = 64;

  /** A keeper that could not take a prefix is sent none for so many times the age of copying. */
  private static final int AGES_OF_WHOLE_KEYS = 10;

  /** To ask for a shorter quiet would cost more than the news that it saves. */
  private static final int LEAST_QUIET_EPOCHS = 6;

  private static final Lasting.Due ALL_IS_DUE = new Lasting.Due(-1, -1);

  private record Unanswered(List<Tag> tags, int weight) {}

  private final DurableContext context;
  private final Source source;
  private final int[] nodes;
  private final Heard heard;
  private final Releases releases;
  private final Crossings crossings;
  private final Consumer<AskedSource> whenStirred;
  private final Deque<Unanswered> unanswered = new ArrayDeque<>();
  private final Deque<Lasting.ToOwner> inbox = new ArrayDeque<>();

  /** The first instance that this session has not asked about. Null until the node has resumed. */
  private @Nullable InstanceId firstUnasked;

  /** The members that the next batch will be included without. */
  private final List<Integer> leaving = new ArrayList<>();

  private @Nullable Cursor written;
  private @Nullable KeepersFrontiers frontiers;

  /** The weight of the news that it has taken since it last said so. */
  private int taken;

  private Lasting.Due due = ALL_IS_DUE;
  private long firstOfPrefixes = Epochs.FOREVER;
  private long wholeKeysBefore;

  /** The settler is next told what is saved once a cursor is through this epoch. */
  private long tellSavedAt;

  private boolean isStirred;

  /** The taker is told when it may have work: see {@link #stir}. */
  AskedSource(
      DurableContext context,
      Source source,
      Heard heard,
      InstanceTable instances,
      Consumer<AskedSource> whenStirred) {
    this.whenStirred = whenStirred;
    releases = new Releases(context.tables(), instances, source.number());
    this.context = context;
    this.source = source;
    nodes = source.nodes();
    this.heard = heard;
    crossings = new Crossings(nodes);
    restart();
  }

  int number() {
    return source.number();
  }

  /** Those that it answers for. Nobody changes the array. */
  int[] nodes() {
    return nodes;
  }

  /** What is added to the node of each of its matches, to keep those of two keepers apart. */
  int offsetOfNodes() {
    return source.share() == null ? 0 : source.share().copy() * Source.FIRST_SHARE;
  }

  public Heard heard() {
    return heard;
  }

  Crossings crossings() {
    return crossings;
  }

  /** For a share's first keeper: what it and the second have told a row. */
  KeepersFrontiers.Told toldWith(AskedSource second, InstanceId row) {
    if (frontiers == null || !frontiers.hasAsSecond(second.heard)) {
      frontiers = new KeepersFrontiers(nodes, heard, second.heard);
    }
    return frontiers.of(row);
  }

  /** Notes that it may have news to take, deadlines to tell of, or rows to ask about or release. */
  void stir() {
    if (!isStirred) {
      isStirred = true;
      whenStirred.accept(this);
    }
  }

  /** Whether it has been stirred since the last call. */
  boolean takeStir() {
    boolean was = isStirred;
    isStirred = false;
    return was;
  }

  void restart() {
    stir();
    unanswered.clear();
    inbox.clear();
    leaving.clear();
    releases.restart();
    taken = 0;
    tellSavedAt = 0;
    due = ALL_IS_DUE;
    firstOfPrefixes = Epochs.FOREVER;
    heard.forgetWhatWasWritten();
    firstUnasked = null;
    send(new Lasting.Resume(heard.cursor(), source.share()));
  }

  void receive(Lasting.ToOwner frame) {
    stir();
    if (!(frame instanceof Lasting.Resumed) && firstUnasked == null) {
      return; // It was sent before the settler heard of a rest.
    } else if (frame instanceof Lasting.Resumed && firstUnasked != null) {
      throw new BadInput("An answer about lasting obligations is out of turn");
    }
    switch (frame) {
      case Lasting.Resumed(boolean kept, long mark) -> {
        if (!kept) {
          heard.beginAgain(mark);
        }
        firstUnasked = heard.cursor().end();
      }
      case Lasting.News _, Lasting.LeftOut _, Lasting.Back _ -> inbox.add(frame);
      case Lasting.Released _ -> releases.noteSaved();
      case Lasting.TakesPrefixes(long from) -> firstOfPrefixes = from;
      case Lasting.NeedsWholeKeys _ -> {
        wholeKeysBefore =
            context.journal().next() + AGES_OF_WHOLE_KEYS * context.durability().ageEpochs();
        restart();
      }
      case Lasting.Divide _ -> throw new BadInput("Only a share can be divided");
    }
  }

  /** Whether a row whose window begins in this epoch may be sent with just a prefix of its key. */
  boolean takesAPrefixFrom(long from) {
    long present = Math.max(context.journal().next(), heard.cursor().through().least());
    return from >= Math.max(firstOfPrefixes, wholeKeysBefore)
        && from >= present - context.durability().recentEpochs();
  }

  /** Comes before a cursor is written that covers the match. Keepers let no row go for a match. */
  void noteMistake() {
    if (firstUnasked != null && nodes.length == 1) {
      send(new Lasting.Mistaken());
    }
  }

  /** Tells the settler of the next deadlines, if it would else speak too late, or too often. */
  void expect(long ofAll, long ofAny) {
    Frontier through = heard.cursor().through();
    if (firstUnasked != null
        && (mustTell(ofAll, due.ofAll(), through.least())
            || mustTell(ofAny, due.ofAny(), through.most()))) {
      due = new Lasting.Due(ofAll, ofAny);
      send(due);
    }
  }

  private static boolean mustTell(long next, long told, long reached) {
    return next < told
        || (told < next && told <= reached && next >= Epochs.plus(reached, LEAST_QUIET_EPOCHS));
  }

  /** Whether it should have answered through this epoch, and has not. */
  public boolean isBehind(long epoch) {
    return heard.cursor().through().most() < epoch && due.ofAll() <= epoch;
  }

  /** Ends the session and deletes the cursor, unless the settler has yet to answer at all. */
  boolean rest() {
    if (firstUnasked != null) {
      send(new Lasting.Rest());
      Progress.HEARD.delete(context.tables(), number());
      var _ = heard.forgetGapsBefore(Long.MAX_VALUE, Integer.MAX_VALUE);
    }
    return firstUnasked != null;
  }

  /** Whether a row that was added at this place now would never be asked about. */
  boolean hasPassed(InstanceId row) {
    return row.isBefore(heard.firstUnanswered())
        || (firstUnasked != null && row.isBefore(firstUnasked));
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
    stir();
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

  /** Whether a node has told of later epochs than the owner has had time to take. */
  boolean hasNewsOf(int node) {
    long applied = heard.cursor().through().at(node);
    return inbox.stream()
        .anyMatch(it -> it instanceof Lasting.News news && news.through().at(node) > applied);
  }

  /** The next news, if there is any. It acts on what comes before that. */
  Lasting.@Nullable News nextNews() {
    while (!inbox.isEmpty()) {
      switch (inbox.remove()) {
        case Lasting.News news -> {
          return news;
        }
        case Lasting.LeftOut(int member) -> leaving.add(member);
        default -> {
          heard.rewind();
          restart();
        }
      }
    }
    return null;
  }

  /** Moves the cursor by this news, and returns the rows that it now includes, if any. */
  List<Tag> follow(Lasting.News news) {
    tellSavedAt = news.answers().matches().size() > 0 ? 0 : tellSavedAt;
    taken += 1 + Weight.of(news.answers().matches());
    if (taken >= context.durability().weightOfAPiece()) {
      send(new Lasting.Taken(taken));
      taken = 0;
    }
    Cursor was = heard.cursor();
    Frontier through = news.through();
    if (!through.covers(was.through(), nodes)
        || (news.mark() != Cursor.NO_MARK && unanswered.isEmpty())) {
      throw new IllegalStateException(source + " answers what was not asked, at " + was);
    } else if (news.mark() == Cursor.NO_MARK) {
      heard.moveTo(new Cursor(was.mark(), was.end(), through, was.leftOut()));
      return List.of();
    }
    List<Tag> batch = takeAnswered(news.included());
    Map<Integer, InstanceId> leftOut = new TreeMap<>(was.leftOut());
    leaving.forEach(member -> leftOut.putIfAbsent(member, batch.getFirst().instance()));
    leaving.clear();
    heard.moveTo(new Cursor(news.mark(), batch.getLast().instance().next(), through, leftOut));
    skipThoseThatAskNothing();
    return batch;
  }

  private List<Tag> takeAnswered(int rows) {
    Unanswered oldest = unanswered.remove();
    List<Tag> tags = oldest.tags();
    if (rows < tags.size()) {
      unanswered.addFirst(new Unanswered(tags.subList(rows, tags.size()), oldest.weight()));
    }
    return tags.subList(0, rows);
  }

  boolean isWritten() {
    return heard.cursor().equals(written);
  }

  /** Writes the cursor. Once that is saved it tells the node, if some rows may then go. */
  void write(long openInstances) {
    Cursor cursor = heard.cursorToWrite();
    written = cursor;

    Progress.HEARD.put(context.tables(), number(), heard::write);
    if (cursor.through().least() < tellSavedAt) {
      return;
    }
    long heartbeat = context.durability().epochsOfAHeartbeat();
    boolean lags = !cursor.equals(heard.cursor());
    tellSavedAt =
        lags
            ? 0
            : Epochs.plus(Math.max(0, cursor.through().least()) / heartbeat * heartbeat, heartbeat);
    context
        .tables()
        .whenSaved(
            () -> {
              if (firstUnasked != null) {
                send(new Lasting.Saved(cursor.end(), cursor.through(), openInstances));
              }
            });
  }

  private void skipThoseThatAskNothing() {
    Cursor was = heard.cursor();
    if (unanswered.isEmpty() && firstUnasked != null) {
      heard.moveTo(new Cursor(was.mark(), firstUnasked, was.through(), was.leftOut()));
    }
  }

  private void send(Lasting frame) {
    context.sender().accept(source.label(frame), source.settler());
  }
}
