package obligo.client;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import obligo.formats.Cursor;
import obligo.formats.CursorRefused;
import obligo.formats.EventJson;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictFilter;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictFrame.End;
import obligo.formats.VerdictFrame.KeepAlive;
import obligo.formats.VerdictFrame.Missing;
import obligo.formats.VerdictFrame.Refusal;
import obligo.formats.VerdictFrame.Start;
import obligo.formats.VerdictFrame.Verdicts;
import obligo.formats.VerdictFrame.Version;
import obligo.formats.VerdictJson;
import obligo.formats.VerdictQuery;
import obligo.formats.Versions;
import obligo.formats.Vocabulary;
import obligo.model.BadInput;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import org.jspecify.annotations.Nullable;

/**
 * Reads the verdict log on the calling thread. When a process fails, falls silent or cannot reach a
 * partition, it goes on at another from its cursor, so nothing is repeated or missed. Reading
 * returns at the end of the log, or, if the query follows, once any thread calls {@link #close}.
 *
 * <p>Reading throws {@link CursorRefused} if it cannot go on without missing verdicts: the cursor
 * is from another cluster, or a restore has undone its history, or the log no longer keeps what
 * follows it.
 */
public final class Subscriber implements AutoCloseable {
  private static final Duration BETWEEN_WARNINGS = Duration.ofSeconds(30);

  /** How a stream has stopped. */
  private enum Stop {
    AT_ITS_END,
    CUT_SHORT,
    MISSING_A_PARTITION
  }

  private final Endpoints endpoints;
  private final VerdictQuery query;
  private final Consumer<String> warnings;
  private final Seeker seeker;
  private final Versions versions = new Versions();
  private volatile @Nullable Vocabulary vocabulary;
  private volatile @Nullable Cursor cursor;
  private volatile boolean closed;

  /** The last version that the present stream has told of. */
  private int versionTold;

  private long warnedNanos = System.nanoTime() - BETWEEN_WARNINGS.toNanos();

  /** One that logs its warnings, with {@link System#getLogger}. */
  public Subscriber(Endpoints endpoints, VerdictQuery query) {
    this(
        endpoints,
        query,
        text ->
            System.getLogger(Subscriber.class.getName()).log(System.Logger.Level.WARNING, text));
  }

  /** Tells {@code warnings} why verdicts are held up, about twice a minute while that lasts. */
  public Subscriber(Endpoints endpoints, VerdictQuery query, Consumer<String> warnings) {
    this.warnings = warnings;
    this.endpoints = endpoints;
    this.query = query;
    this.seeker = new Seeker(endpoints, this::warn);
    this.cursor = query.after().orElse(null);
  }

  /**
   * Gives the sink each verdict, allocating nothing for one that is met. {@link #versions} and
   * {@link #vocabulary} turn its numbers into names.
   */
  public void run(VerdictSink sink) {
    read(frame -> replay(frame, frame.block().reader(), sink));
  }

  /** Gives the action each verdict as a record. */
  public void forEach(Consumer<LoggedVerdict> action) {
    read(frame -> describe(frame, action));
  }

  /** Writes each verdict as a line of JSON, flushing as they arrive. */
  public void printTo(OutputStream out) {
    read(frame -> write(frame, out));
  }

  /**
   * Gives the action each block of the log as lines of JSON, with the cursor after it. A block of
   * which the query selects nothing has no lines.
   */
  public void forEachBlock(BiConsumer<byte[], Cursor> action) {
    read(
        frame -> {
          var lines = new ByteArrayOutputStream();
          Cursor after = write(frame, lines);
          action.accept(lines.toByteArray(), after);
        });
  }

  private Cursor write(Verdicts frame, OutputStream out) {
    VerdictJson json = new VerdictJson(vocabulary(), versions, out);
    Cursor after = json.write(frame, cursor().orElseThrow());
    try {
      json.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return after;
  }

  /**
   * Where to resume. During reading it moves a block at a time; afterwards it is exact, and lies
   * before a verdict on which the caller's code threw.
   */
  public Optional<Cursor> cursor() {
    return Optional.ofNullable(cursor);
  }

  /** The names of the rules, for every verdict given so far. */
  public Versions versions() {
    return versions;
  }

  public Vocabulary vocabulary() {
    Vocabulary known = vocabulary;
    return known != null ? known : new Operator(endpoints).vocabulary();
  }

  @Override
  public void close() {
    closed = true;
    seeker.close();
  }

  private void read(Consumer<Verdicts> consumer) {
    try {
      for (Stop stop = readOneStream(consumer);
          stop != Stop.AT_ITS_END;
          stop = readOneStream(consumer)) {
        if (stop == Stop.CUT_SHORT) {
          seeker.moveOn();
        } else {
          seeker.moveFarOn();
        }
      }
    } catch (Refused e) {
      throw e.status() == CursorRefused.STATUS
          ? new CursorRefused(String.valueOf(e.getMessage()))
          : e;
    } catch (Unavailable e) {
      if (!closed) {
        throw e;
      }
    }
  }

  private Stop readOneStream(Consumer<Verdicts> consumer) {
    String path = "/v1/verdicts?" + cursor().map(query::after).orElse(query).toQueryString();
    var request = endpoints.request().header("Accept", VerdictFrame.CONTENT_TYPE);
    Duration patience =
        query.follow() && vocabulary != null ? Seeker.FOREVER : endpoints.patience();
    seeker.onLoss(what -> warnings.accept("an operator has accepted a loss: " + what));
    return seeker.call(
        Call.repeatable(path, request, Duration.ofMillis(query.silenceMillis())),
        patience,
        stream -> readFrames(stream, consumer));
  }

  private Stop readFrames(InputStream stream, Consumer<Verdicts> consumer) throws IOException {
    boolean gotSomewhere = false;
    try {
      while (!closed) {
        VerdictFrame frame = VerdictFrame.read(stream);
        if (frame instanceof Start start) {
          begin(start);
        } else if (frame instanceof Version version) {
          learn(version);
        } else if (frame instanceof Verdicts verdicts) {
          gotSomewhere |= take(verdicts, consumer);
        } else if (frame instanceof KeepAlive) {
          gotSomewhere |= query.follow();
        } else if (frame instanceof Refusal refusal) {
          throw new CursorRefused(refusal.reason());
        } else if (frame instanceof Missing missing) {
          warn(missing.reason());
          // Leaving any sooner could starve it of the partitions that are within reach.
          if (gotSomewhere) {
            return Stop.MISSING_A_PARTITION;
          }
        } else if (frame instanceof End) {
          return Stop.AT_ITS_END;
        }
      }
      return Stop.AT_ITS_END;
    } catch (IOException e) {
      // With the cursor where it was, the same request can be tried again, under the same patience.
      if (!gotSomewhere) {
        throw e;
      }
      return Stop.CUT_SHORT;
    }
  }

  private void warn(String why) {
    if (System.nanoTime() - warnedNanos >= BETWEEN_WARNINGS.toNanos()) {
      warnedNanos = System.nanoTime();
      warnings.accept("verdicts are held up, and the subscriber keeps trying: " + why);
    }
  }

  private void begin(Start start) {
    vocabulary = start.vocabulary();
    cursor = cursor().map(query::after).orElse(query).start(start.partitions());
  }

  private void learn(Version version) {
    versions.add(version);
    versionTold = version.number();
    vocabulary = vocabulary().widened(version.schema(), version.topology());
  }

  private boolean take(Verdicts frame, Consumer<Verdicts> consumer) {
    Cursor before = cursor().orElseThrow(() -> new BadInput("the verdict stream has no start"));
    if (!before.position(frame.partition()).hasBegun()) {
      before = before.with(frame.partition(), frame.after(0));
      cursor = before;
    }
    long next = before.count(frame.partition());
    if (frame.first() > next) {
      throw new CursorRefused(
          "verdicts %d to %d of partition %d are no longer in the log"
              .formatted(next, frame.first() - 1, frame.partition()));
    }
    if (frame.next() <= next) {
      return false;
    }
    if (versions.areUndoneAfter(versionTold, frame.block())) {
      versions.dropAfter(versionTold);
    }
    try {
      consumer.accept(frame.select(next, VerdictFilter.ALL));
    } catch (Exception e) {
      // An action in Kotlin or Scala can throw one, which must not pass for the stream's own.
      if (e instanceof IOException ofTheAction) {
        throw new UncheckedIOException(ofTheAction);
      }
      throw e;
    }
    cursor = before.with(frame.partition(), frame.end());
    return true;
  }

  private void replay(Verdicts frame, VerdictBlock.Reader reader, VerdictSink sink) {
    try {
      reader.replay(sink);
    } catch (Throwable e) {
      cursor = cursorAt(frame, Math.max(0, reader.covered() - 1));
      throw e;
    }
  }

  private void describe(Verdicts frame, Consumer<LoggedVerdict> action) {
    Vocabulary names = vocabulary();
    EventJson events = new EventJson(names);
    VerdictBlock.Reader reader = frame.block().reader();
    VerdictSink sink =
        (rule, node, epoch, index, verdict, evidence) -> {
          Version version = versions.inForceAt(epoch);
          boolean triggered = node != VerdictSink.NONE;
          Optional<Evidence> why = Optional.ofNullable(evidence);
          action.accept(
              new LoggedVerdict(
                  version.rules().get(rule),
                  version.number(),
                  triggered ? Optional.of(names.nodeName(node)) : Optional.empty(),
                  epoch,
                  triggered ? OptionalInt.of(index) : OptionalInt.empty(),
                  verdict,
                  why.map(Evidence::trigger).map(events::members).orElse(Map.of()),
                  verdict == Verdict.MET ? Optional.empty() : why.map(Evidence::reason),
                  cursorAt(frame, reader.covered()),
                  names.timetable().map(times -> times.start(epoch))));
        };
    replay(frame, reader, sink);
  }

  private Cursor cursorAt(Verdicts frame, int covered) {
    return cursor().orElseThrow().with(frame.partition(), frame.after(covered));
  }
}
