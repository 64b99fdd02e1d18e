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

/** The owner's half of a conversation. */
public final class Asker extends Source {
  private static final int SIGHTINGS_OF_A_REPEATED_KEY = 4;
  private static final int USUAL_KEY_BYTES = 16;
  private static final int MOST_UNSENT = 50_000;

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
  private final Wishes wishes;
  private Session session = new Session();
  private EpochSet gaps = EpochSet.NONE;
  private long ended = -1;

  Asker(Line line, int fingerprintSetting) {
    super(line.peer());
    this.line = line;
    this.wishes = new Wishes(this, line.pace());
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
    wishes.count(obligation.question(), 1);
    // A fingerprint that meets another key would waste the little credit that it gets.
    ask(obligation, obligation.wasDeclined());
  }

  @Override
  public void withdraw(Obligation obligation) {
    wishes.count(obligation.question(), -1);
    if (obligation.ticket() instanceof Slip slip) {
      retire(slip);
    }
  }

  @Override
  protected void awaited(long epoch) {
    line.rouse().run();
    if (wishes.lacks(epoch)) {
      review();
    }
  }

  long heard() {
    return session.heard;
  }

  /** Whether the settler may still answer anything. */
  boolean hasAsked() {
    return !session.sent.isEmpty();
  }

  /** Looks whether a progress mark must be wished for by now. */
  public void review() {
    Asks.Wish wish = wishes.next(false);
    if (wish != null) {
      hurry(Math.max(wishes.neededFor(wish), unsent.size() > 0 ? line.pace().epoch() : 0));
    } else if (!session.withdrawn.isEmpty() && session.sent.isEmpty()) {
      hurry(line.pace().epoch());
    }
  }

  boolean isAtRest() {
    return unsent.size() == 0
        && session.sent.isEmpty()
        && session.withdrawn.isEmpty()
        && !wishes.needsEveryMark()
        && firstDue() > FOREVER;
  }

  public boolean hasLetter() {
    return !isDissolved() && (unsent.size() > 0 || mustWithdraw() || wishes.next(false) != null);
  }

  /** The settler is a new monitor, so all that is open must be asked again. */
  void restart() {
    List<Obligation> open =
        session.sent.live().stream().map(slip -> Objects.requireNonNull(slip.obligation)).toList();
    open.forEach(Obligation::suspend);
    session = new Session();
    wishes.restart();
    open.stream()
        .filter(obligation -> obligation.through() < FOREVER)
        .forEach(obligation -> ask(obligation, false));
  }

  /** Returns the triggers of the obligations that it wrote, in their order. */
  public List<Event> write(BitWriter out) {
    List<Asks.Group> groups = unsent.take(session.rateBits, session.sent, !session.keysRepeat);
    List<Slip> slips =
        new ArrayList<>(groups.stream().mapToInt(group -> group.items().size()).sum());
    groups.forEach(group -> group.items().forEach(item -> slips.add((Slip) item)));
    boolean dueSoon = false;
    for (Slip slip : slips) {
      slip.askedIn = session.written();
      Obligation obligation = Objects.requireNonNull(slip.obligation);
      dueSoon |= wishes.isNear(obligation.due()) || obligation.question().needsEveryMark();
    }
    Asks.Wish wish = wishes.next(dueSoon);
    if (wish != null) {
      wishes.noteSent(wish, session.written());
    } else if (!hasAsked()) {
      wishes.noteContact();
    }
    long[] withdrawn = mustWithdraw() ? session.withdrawn.take(session.written()) : new long[0];
    session.askCodec.write(new Asks(groups, withdrawn, wish), out);
    session.sent.add(slips);
    session.unheard.enqueue(session.sent.serials());
    return slips.stream().map(Slip::trigger).toList();
  }

  public void read(BitReader in) {
    Answers answers = session.answerCodec.read(heard -> session.serialsIn(heard, in), in);
    @Nullable Slip[] sighted = slipsOf(answers);
    // Until the sightings are taken, the old mark must stand for whatever has to be asked again.
    List<Slip> doubted = answers.forgotten() ? session.sent.live() : doubted(answers, sighted, in);
    List<Obligation> again = new ArrayList<>();
    for (Slip slip : doubted) {
      Obligation obligation = Objects.requireNonNull(slip.obligation);
      again.add(obligation);
      slip.obligation = null;
      obligation.suspend();
    }
    session.heard = answers.heard();

    takeSightings(answers, sighted);
    answers.declined().forEach(this::takeDeclined);
    gaps = gaps.union(answers.gaps());
    ended = Math.max(ended, answers.ended());
    session.mark = answers.closed() ? FOREVER : answers.ended();
    session.rateBits = answers.rateBits();
    session.sightings += sighted.length;
    session.keysRepeat |=
        session.sightings > SIGHTINGS_OF_A_REPEATED_KEY * (answers.serials() + 16);
    wishes.noteContact();
    for (Obligation obligation : again) {
      if (obligation.through() < FOREVER) {
        ask(obligation, !answers.forgotten());
      }
    }
    doubted.forEach(this::forget);
    session.sent.dropSpent();
    wakeDue();
    retryDeclined();
    review();
  }

  /** No sighting of a fingerprint is believed unless the settler saw the very keys that we hold. */
  private List<Slip> doubted(Answers answers, @Nullable Slip[] sighted, BitReader in) {
    BitWriter keys = new BitWriter(USUAL_KEY_BYTES * sighted.length);
    boolean anyFingerprint = false;
    int next = 0;
    for (Answers.Run run : answers.runs()) {
      for (int left = run.ages().length; left > 0; left--) {
        Slip slip = sighted[next++];
        in.require(slip == null || slip.hasSlot(run.slot()));
        if (slip != null && slip.isFingerprint()) {
          slip.writeKey(keys);
          session.sent.noteSighted(slip);
          anyFingerprint = true;
        }
      }
    }
    if (!anyFingerprint || Arrays.equals(Values.digest(keys), answers.digest())) {
      return List.of();
    }
    return Arrays.stream(sighted)
        .filter(Objects::nonNull)
        .filter(slip -> slip.isFingerprint() && slip.obligation != null)
        .distinct()
        .toList();
  }

  private void takeSightings(Answers answers, @Nullable Slip[] sighted) {
    int next = 0;
    for (Answers.Run run : answers.runs()) {
      for (int cell : run.cells()) {
        Slip slip = sighted[next++];
        if (slip != null && slip.obligation != null) {
          slip.sight(run, cell);
        } else if (!session.withdrawn.isEmpty()) {
          session.withdrawn.noteUnwantedSighting();
        }
      }
    }
  }

  private void takeDeclined(Answers.Declined declined) {
    Slip slip = session.sent.get(declined.serial());
    if (slip == null) {
      return;
    }
    slip.declined = true;
    Obligation obligation = slip.obligation;
    if (obligation == null) {
      session.sent.noteLingeringDeclined();
    } else {
      retire(slip);
      if (decline(obligation, declined.through(), declined.why())) {
        wishes.count(obligation.question(), -1);
      }
    }
  }

  /** That of each sighting, run after run. They are {@linkplain Prefetch fetched} too. */
  private @Nullable Slip[] slipsOf(Answers answers) {
    int count = answers.runs().stream().mapToInt(run -> run.ages().length).sum();
    @Nullable Slip[] slips = new Slip[count];
    int next = 0;
    for (Answers.Run run : answers.runs()) {
      for (long age : run.ages()) {
        slips[next++] = session.sent.get(answers.serials() - 1 - age);
      }
    }
    long sum = 0;
    for (Slip slip : slips) {
      sum += slip == null ? 0 : slip.serial;
    }
    for (Slip slip : slips) {
      Obligation obligation = slip == null ? null : slip.obligation;
      sum += obligation == null ? 0 : obligation.anchor() + obligation.trigger().type();
    }
    for (Slip slip : slips) {
      Obligation obligation = slip == null ? null : slip.obligation;
      sum += obligation == null ? 0 : obligation.prefetch() + obligation.trigger().words().length;
    }
    Prefetch.keep(sum);
    return slips;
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

  /** The first epoch for which a mark is awaited. */
  long firstAwaited() {
    return firstDue();
  }

  /** A bit for each epoch, from that one on, for which a mark is awaited. */
  long awaitedWithin(int epochs) {
    return duesWithin(epochs);
  }
}
