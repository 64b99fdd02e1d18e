package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import obligo.model.Event;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Sightings;
import obligo.monitor.logic.Witness;
import obligo.monitor.plan.Question;
import obligo.monitor.settler.Watch;
import obligo.monitor.time.Agenda;
import org.jspecify.annotations.Nullable;

/** A question about one key, put to one node, with the answers so far. */
public final class Obligation extends Agenda.Entry implements Witness {
  /** Whoever progresses formulas against an obligation's answers. */
  interface Reader {
    /** There may be progress to make, because of news about this epoch. */
    void wake(long newsEpoch);

    /** The first epoch that it can still read. */
    default long firstRead() {
      return 0;
    }
  }

  /** How its source keeps track of it. */
  public interface Ticket {
    /** Whether the settler has it, so that the settler's progress mark speaks for it. */
    boolean admitted();
  }

  private static final int SIGHTINGS_WORTH_PRUNING = 32;
  private static final int MOST_READERS_WOKEN_AT_ONCE = 8;

  private final Source source;
  private final Question question;
  private final long anchor;
  private final Event trigger;
  private final Reader firstReader;
  private @Nullable List<Reader> moreReaders;
  private int readers = 1;
  private int pruneAt = SIGHTINGS_WORTH_PRUNING;
  private Sightings sightings = Sightings.NONE;
  private @Nullable Ticket ticket;

  /** Whether the ticket has been seen to be admitted, which spares a look at it. */
  private boolean admitted;

  /** How far it was answered before its present ticket, if it has one. */
  private long answeredThrough;

  /** Why its settler has handed it back, while it waits to be asked again. */
  private Watch.@Nullable Decline declined;

  private boolean wasDeclined;

  Obligation(
      Source source, Question question, long anchor, long resume, Event trigger, Reader reader) {
    this.source = source;
    this.question = question;
    this.anchor = anchor;
    this.trigger = trigger;
    this.firstReader = reader;
    this.answeredThrough = Math.max(resume, anchor + question.first()) - 1;
  }

  public Question question() {
    return question;
  }

  /** The epoch of the instances that ask. */
  public long anchor() {
    return anchor;
  }

  public long last() {
    return plus(anchor, question.last());
  }

  public Event trigger() {
    return trigger;
  }

  /** Whether it is being asked again, after its settler declined it. */
  public boolean wasDeclined() {
    return wasDeclined;
  }

  public @Nullable Ticket ticket() {
    return ticket;
  }

  /** Whether no instance needs it any more. */
  public boolean isReleased() {
    return readers == 0;
  }

  @Override
  public long through() {
    long through = isAdmitted() ? Math.max(answeredThrough, source.mark()) : answeredThrough;
    return through >= last() ? FOREVER : through;
  }

  @Override
  public EpochSet gaps() {
    return source.gaps();
  }

  @Override
  public Sightings sightings() {
    return sightings;
  }

  @Override
  public long prefetch() {
    return (long) sightings.size()
        + (ticket != null && ticket.admitted() ? 1 : 0)
        + (firstReader instanceof Case reader ? reader.entry : 0);
  }

  /** The first epoch that has not been answered. */
  public long resume() {
    return plus(answeredThrough, 1);
  }

  public void issue(Ticket issued) {
    ticket = issued;
    admitted = false;
  }

  /**
   * Keeps the answers so far, and lets no later progress mark speak for it until it is asked again.
   */
  public void suspend() {
    suspendAt(through());
  }

  /** Its settler has dropped it, having answered through this epoch if at all. */
  void decline(long through, Watch.Decline why) {
    suspendAt(Math.max(answeredThrough, through));
    declined = through() < FOREVER ? why : null;
  }

  Watch.@Nullable Decline declined() {
    return declined;
  }

  /** It is about to be asked again, so its readers must say anew what they await. */
  void reinstate() {
    declined = null;
    wasDeclined = true;
    wake(resume());
  }

  /** Whether it has been asked, and its settler has neither taken it on nor declined it yet. */
  boolean isOnItsWay() {
    return ticket != null && !isAdmitted();
  }

  Stream<Reader> readers() {
    return Stream.concat(
        Stream.of(firstReader), moreReaders == null ? Stream.empty() : moreReaders.stream());
  }

  private void suspendAt(long through) {
    answeredThrough = through;
    ticket = null;
    admitted = false;
    if (question.ofState() && sightings.size() > 0) {
      // A settler says nothing of a key that starts off.
      sightings.setState(resume(), question.probes().getFirst().id(), Sightings.OFF);
    } else if (sightings.size() > 0) {
      // A pool's sightings can be ahead of its mark, and those will be told again.
      sightings.forgetFrom(resume());
    }
  }

  /** Takes a count of events, or a state's new value, for the probe in this slot. */
  public void sight(long epoch, int slot, int amount) {
    int probe = question.probes().get(slot).id();
    if (sightings.size() == 0) {
      sightings = new Sightings();
    }
    if (question.ofState()) {
      sightings.setState(epoch, probe, amount);
    } else {
      sightings.addEvents(epoch, probe, amount);
    }
    wake(epoch);
  }

  void wake(long epoch) {
    if (readers > MOST_READERS_WOKEN_AT_ONCE && firstReader instanceof Case first) {
      first.sheet.widelyShared.merge(this, epoch, Math::min);
    } else {
      wakeReaders(epoch);
    }
  }

  /** How many still need it. */
  int readerCount() {
    return readers;
  }

  void wakeReaders(long epoch) {
    long newsEpoch = epoch - source.hasteEpochs();
    firstReader.wake(newsEpoch);
    if (moreReaders != null) {
      moreReaders.forEach(reader -> reader.wake(newsEpoch));
    }
  }

  /**
   * When it falls due; or its own epoch, however far off that is, until its node has taken it on.
   */
  long lateAfter() {
    return isAdmitted() ? due() : Math.min(due(), anchor);
  }

  Source source() {
    return source;
  }

  boolean isShared() {
    return moreReaders != null;
  }

  void share(Reader reader) {
    if (moreReaders == null) {
      moreReaders = new ArrayList<>();
    }
    moreReaders.add(reader);
    readers++;
  }

  /** One reader is done with it. Its answers can still be read. */
  void release() {
    if (--readers == 0) {
      answeredThrough = through();
      source.release(this);
      ticket = null;
      admitted = false;
    }
  }

  /** Forgets what none of its readers can read, each time that its sightings have doubled. */
  void prune() {
    if (sightings.size() >= pruneAt) {
      long first = firstReader.firstRead();
      for (Reader reader : moreReaders == null ? List.<Reader>of() : moreReaders) {
        first = Math.min(first, reader.firstRead());
      }
      forgetBefore(first);
      pruneAt = Math.max(SIGHTINGS_WORTH_PRUNING, 2 * sightings.size());
    }
  }

  private boolean isAdmitted() {
    admitted = admitted || (ticket != null && ticket.admitted());
    return admitted;
  }

  void forgetBefore(long epoch) {
    if (sightings.size() > 0) {
      sightings.forgetBefore(epoch, question.ofState());
    }
  }
}
