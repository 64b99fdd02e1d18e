package obligo.monitor.letters;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import obligo.model.Event;
import obligo.model.Prefetch;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.owner.Obligation;
import obligo.monitor.owner.Source;
import obligo.monitor.time.Pace.Leg;
import org.jspecify.annotations.Nullable;

/**
 * The owner's half of a conversation. Most obligations end with a sighting, long before their
 * deadline, so it wishes for progress marks only when a deadline draws near.
 */
public final class Asker extends Source {
  private static final int WISH_AHEAD_EPOCHS = 3;
  private static final int WISH_LENGTH_EPOCHS = 32;

  /** From a mark that is still on its way to a deadline that is just coming near. */
  private static final int NEAR_DUES_EPOCHS = 8;

  /**
   * However far off its deadlines, an obligation hears this often, so that journals can be trimmed.
   */
  private static final int REFRESH_EPOCHS = 256;

  private static final int SIGHTINGS_OF_A_REPEATED_KEY = 4;
  private static final int MOST_UNSENT = 50_000;
  private static final Asks.Wish NO_WISH = new Asks.Wish(FOREVER, -1);

  /** What the two monitors at the ends of one stream have said to each other. */
  private static final class Session {
    final AskCodec askCodec = new AskCodec();
    final AnswerCodec answerCodec = new AnswerCodec();
    final SentSlips sent = new SentSlips();
    final Withdrawals withdrawn = new Withdrawals();

    /** For each letter that is not known to be heard, how many serial numbers it brought us to. */
    final LongArrayFIFOQueue unheard = new LongArrayFIFOQueue();

    long heard;
    long serialsHeard;
    long mark = -1;
    int rateBits = Answers.UNKNOWN_RATE;
    Asks.Wish wished = NO_WISH;
    long wishedIn = -1;
    long sightings;

    /** Whether answers far outnumber obligations. A broad probe would make that worse. */
    boolean keysRepeat;

    long written() {
      return heard + unheard.size();
    }

    /**
     * How many obligations the first so many letters had. {@link #heard} must be set to it next.
     */
    long serialsIn(long letters, BitReader in) {
      in.require(letters <= written());
      for (long letter = heard; letter < letters; letter++) {
        serialsHeard = unheard.dequeueLong();
      }
      return serialsHeard;
    }
  }

  private final Line line;
  private final UnsentSlips unsent;
  private Session session = new Session();
  private EpochSet gaps = EpochSet.NONE;
  private long ended = -1;
  private long quietSince;

  /** How many open obligations need a progress mark in every epoch. */
  private int markHungry;

  Asker(Line line, int fingerprintSetting) {
    super(line.peer());
    this.line = line;
    this.unsent = new UnsentSlips(fingerprintSetting);
  }

  @Override
  public long mark() {
    return session.mark;
  }

  @Override
  public EpochSet gaps() {
    return gaps;
  }

  @Override
  public long ended() {
    return ended;
  }

  @Override
  public boolean congested() {
    return unsent.size() > MOST_UNSENT;
  }

  @Override
  public void ask(Obligation obligation) {
    markHungry += obligation.question().needsEveryMark() ? 1 : 0;
    ask(obligation, false);
  }

  @Override
  public void withdraw(Obligation obligation) {
    markHungry -= obligation.question().needsEveryMark() ? 1 : 0;
    if (obligation.ticket() instanceof Slip slip) {
      retire(slip);
    }
  }

  @Override
  protected void awaited(long epoch) {
    line.rouse().run();
    if (isNear(epoch) && !isWishedFor(epoch)) {
      review();
    }
  }

  long heard() {
    return session.heard;
  }

  /** Looks whether a progress mark must be wished for by now. */
  public void review() {
    Asks.Wish wish = wish(false);
    if (wish != null) {
      long unwished = markHungry == 0 ? firstUnwished() : FOREVER;
      long needed = unwished < FOREVER ? unwished : wish.from();
      hurry(Math.max(needed, unsent.size() > 0 ? line.pace().epoch() : 0));
    } else if (!session.withdrawn.isEmpty() && session.sent.isEmpty()) {
      hurry(line.pace().epoch());
    }
  }

  boolean isAtRest() {
    return unsent.size() == 0
        && session.sent.isEmpty()
        && session.withdrawn.isEmpty()
        && markHungry == 0
        && firstDue() > FOREVER;
  }

  public boolean hasLetter() {
    return !isDissolved() && (unsent.size() > 0 || mustWithdraw() || wish(false) != null);
  }

  /** The settler is a new monitor, so all that is open must be asked again. */
  void restart() {
    List<Obligation> open =
        session.sent.live().stream().map(slip -> Objects.requireNonNull(slip.obligation)).toList();
    open.forEach(Obligation::suspend);
    session = new Session();
    open.stream()
        .filter(obligation -> obligation.through() < FOREVER)
        .forEach(obligation -> ask(obligation, false));
  }

  /** Returns the triggers of the obligations that it wrote, in their order. */
  public List<Event> write(BitWriter out) {
    List<Asks.Group> groups = unsent.take(session.rateBits, session.sent, !session.keysRepeat);
    List<Slip> slips = new ArrayList<>();
    groups.forEach(group -> group.items().forEach(item -> slips.add((Slip) item)));
    boolean dueSoon = false;
    for (Slip slip : slips) {
      slip.askedIn = session.written();
      Obligation obligation = Objects.requireNonNull(slip.obligation);
      dueSoon |= isNear(obligation.due()) || obligation.question().needsEveryMark();
    }
    Asks.Wish wish = wish(dueSoon);
    if (wish != null) {
      session.wished = wish;
      session.wishedIn = session.written();
    }
    if (wish != null || session.sent.isEmpty()) {
      quietSince = line.pace().epoch();
    }
    long[] withdrawn = mustWithdraw() ? session.withdrawn.take(session.written()) : new long[0];
    session.askCodec.write(new Asks(groups, withdrawn, wish), out);
    session.sent.add(slips);
    session.unheard.enqueue(session.sent.serials());
    return slips.stream().map(Slip::trigger).toList();
  }

  public void read(BitReader in) {
    Answers answers = session.answerCodec.read(heard -> session.serialsIn(heard, in), in);
    prefetch(answers);
    // Until the sightings are taken, the old mark must stand for whatever has to be asked again.
    List<Slip> doubted = answers.forgotten() ? session.sent.live() : doubted(answers, in);
    List<Obligation> again = new ArrayList<>();
    for (Slip slip : doubted) {
      Obligation obligation = Objects.requireNonNull(slip.obligation);
      again.add(obligation);
      slip.obligation = null;
      obligation.suspend();
    }
    session.heard = answers.heard();

    forEachSighting(answers, Slip::sight);
    countUnwanted(answers);
    gaps = gaps.union(answers.gaps());
    ended = Math.max(ended, answers.ended());
    session.mark = answers.closed() ? FOREVER : answers.ended();
    session.rateBits = answers.rateBits();
    answers.runs().forEach(run -> session.sightings += run.ages().length);
    session.keysRepeat |=
        session.sightings > SIGHTINGS_OF_A_REPEATED_KEY * (answers.serials() + 16);
    quietSince = line.pace().epoch();
    for (Obligation obligation : again) {
      if (obligation.through() < FOREVER) {
        ask(obligation, !answers.forgotten());
      }
    }
    doubted.forEach(this::forget);
    session.sent.dropSpent();
    wakeDue();
    review();
  }

  /** No sighting of a fingerprint is believed unless the settler saw the very keys that we hold. */
  private List<Slip> doubted(Answers answers, BitReader in) {
    List<Slip> fingerprints = new ArrayList<>();
    forEachSighting(
        answers,
        (slip, run, _) -> {
          var question = Objects.requireNonNull(slip.asked).question();
          in.require(run.slot() < question.probes().size());
          if (slip.isFingerprint()) {
            fingerprints.add(slip);
            session.sent.noteSighted(slip);
          }
        });
    BitWriter keys = new BitWriter();
    fingerprints.forEach(slip -> slip.writeKey(keys));
    if (fingerprints.isEmpty() || Arrays.equals(Values.digest(keys), answers.digest())) {
      return List.of();
    }
    return fingerprints.stream().filter(slip -> slip.obligation != null).distinct().toList();
  }

  private void countUnwanted(Answers answers) {
    for (Answers.Run run : session.withdrawn.isEmpty() ? List.<Answers.Run>of() : answers.runs()) {
      for (long age : run.ages()) {
        Slip slip = session.sent.get(answers.serials() - 1 - age);
        if (slip == null || slip.obligation == null) {
          session.withdrawn.noteUnwantedSighting();
        }
      }
    }
  }

  private void prefetch(Answers answers) {
    long sum = 0;
    for (Answers.Run run : answers.runs()) {
      @Nullable Slip[] slips = new Slip[run.ages().length];
      for (int i = 0; i < slips.length; i++) {
        slips[i] = session.sent.get(answers.serials() - 1 - run.ages()[i]);
      }
      for (Slip slip : slips) {
        sum += slip == null ? 0 : slip.trigger().type();
      }
      for (Slip slip : slips) {
        Obligation obligation = slip == null ? null : slip.obligation;
        sum += obligation == null ? 0 : obligation.prefetch() + obligation.trigger().words().length;
      }
    }
    Prefetch.keep(sum);
  }

  private interface SightingVisitor {
    void accept(Slip slip, Answers.Run run, int cell);
  }

  private void forEachSighting(Answers answers, SightingVisitor visitor) {
    for (Answers.Run run : answers.runs()) {
      for (int i = 0; i < run.ages().length; i++) {
        Slip slip = session.sent.get(answers.serials() - 1 - run.ages()[i]);
        if (slip != null) {
          visitor.accept(slip, run, run.cells()[i]);
        }
      }
    }
  }

  private void ask(Obligation obligation, boolean needsWholeKey) {
    Slip slip = new Slip(this, obligation, needsWholeKey);
    obligation.issue(slip);
    unsent.add(slip);
    line.rouse().run();
    hurry(obligation.anchor());
  }

  private void retire(Slip slip) {
    slip.obligation = null;
    if (slip.asked == null) {
      unsent.noteDropped();
    } else {
      forget(slip);
    }
  }

  private void forget(Slip slip) {
    if (Asks.isWithdrawable(Objects.requireNonNull(slip.asked)) && !slip.isSpent()) {
      session.withdrawn.add(slip, line.pace().epoch());
    }
    session.sent.retire(slip);
  }

  private boolean mustWithdraw() {
    return session.withdrawn.areRipe(line.pace().epoch())
        || (session.sent.isEmpty() && !session.withdrawn.isEmpty());
  }

  private void hurry(long newsEpoch) {
    line.hurry(Leg.ASK, newsEpoch);
  }

  /**
   * The wish that the next letter should carry.
   *
   * @param dueSoon whether that letter has obligations that are about to fall due, so that a mark
   *     which is already on its way may not speak for them
   */
  private Asks.@Nullable Wish wish(boolean dueSoon) {
    long due = firstDue();
    long epoch = Math.max(line.pace().epoch(), session.mark);
    if (markHungry > 0 && session.mark < FOREVER) {
      long from =
          Math.min(due, Math.max(session.mark + 1, line.pace().epoch() - WISH_LENGTH_EPOCHS));
      boolean wished = isWishedFor(from) && session.wished.through() > epoch + WISH_AHEAD_EPOCHS;
      return wished && !dueSoon
          ? null
          : new Asks.Wish(dueSoon ? Math.min(from, epoch) : from, epoch + WISH_LENGTH_EPOCHS);
    }
    if (isNear(due) && (dueSoon || firstUnwished() < FOREVER)) {
      return Asks.Wish.of(due, duesWithin(WISH_LENGTH_EPOCHS));
    }
    boolean longQuiet = line.pace().epoch() - quietSince > REFRESH_EPOCHS;
    return longQuiet && !session.sent.isEmpty()
        ? new Asks.Wish(line.pace().epoch(), line.pace().epoch())
        : null;
  }

  /** The first epoch that is nearly due and has no mark coming, or {@code FOREVER}. */
  private long firstUnwished() {
    long first = firstDue();
    for (long left = isNear(first) ? duesWithin(NEAR_DUES_EPOCHS) : 0;
        left != 0;
        left &= left - 1) {
      long due = first + Long.numberOfTrailingZeros(left);
      if (isNear(due) && !isWishedFor(due)) {
        return due;
      }
    }
    return FOREVER;
  }

  private boolean isNear(long due) {
    return due < FOREVER
        && (due <= line.pace().epoch() + WISH_AHEAD_EPOCHS || line.pace().stalled());
  }

  private boolean isWishedFor(long due) {
    Asks.Wish wished = session.wished;
    if (due <= session.mark) {
      return session.wishedIn >= session.heard && wished.from() <= session.mark;
    }
    return wished.contains(due);
  }
}
