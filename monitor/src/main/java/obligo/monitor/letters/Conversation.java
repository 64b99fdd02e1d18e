package obligo.monitor.letters;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.post.Correspondent;
import obligo.monitor.settler.Settler;
import obligo.monitor.settler.Settling;
import obligo.monitor.survey.SurveyChannel;
import obligo.monitor.time.Pace;
import org.jspecify.annotations.Nullable;

/**
 * All that one monitor says to one peer, as an owner, as a settler, or in passing.
 *
 * <pre>
 * letter = asks? [newest version] answers? notices? survey? notes?
 *          | answers | notices | survey | notes | asks
 * </pre>
 */
public final class Conversation implements Correspondent {
  /** A side conversation, such as one with a pool. Its notes ride in the same letters. */
  public interface Topic {
    boolean hasNote();

    byte[] writeNote();
  }

  private final Conversations all;
  private final Line line;
  private @Nullable Asker asker;
  private @Nullable Answerer answerer;
  private @Nullable SurveyChannel channel;
  private final Map<Integer, Notices.Lease> leases = new LinkedHashMap<>();
  private final List<Topic> topics = new ArrayList<>(0);
  private final List<byte[]> notes = new ArrayList<>(0);
  private long floor = Notices.NO_FLOOR;

  /** Obligations about epochs that must be read back from the journal wait their turn here. */
  private @Nullable Asks held;

  private boolean roused;
  private boolean heldIsAdmitted;
  private boolean awaitsVersion;

  Conversation(Conversations all, int peer, Pace pace, LongConsumer hurry) {
    this.all = all;
    this.line = new Line(peer, pace, hurry, this::rouse);
  }

  public Asker asker() {
    if (asker == null) {
      asker = new Asker(line, all.fingerprintSetting());
    }
    return asker;
  }

  public SurveyChannel channel() {
    if (channel == null) {
      channel =
          new SurveyChannel(
              line.pace(), line.hurry(), asked -> all.listener().ordered(line.peer(), asked));
    }
    return channel;
  }

  public void tell(Notices.Lease lease) {
    leases.put(lease.participant(), lease);
    line.hurry().accept(line.pace().nowMs() + line.pace().patientMs(20));
  }

  public void tellFloor(long epoch) {
    floor = epoch;
    line.hurry().accept(line.pace().nowMs() + line.pace().patientMs(500));
  }

  public Asker askerOfPool() {
    return new Asker(line, all.fingerprintSetting());
  }

  public Answerer answererFor(Settling settler) {
    return new Answerer(line, settler);
  }

  public void raise(Topic topic) {
    topics.add(topic);
  }

  public void drop(Topic topic) {
    topics.remove(topic);
  }

  /** Sends a note at once. */
  public void tell(byte[] note) {
    notes.add(note);
    line.hurry().accept(line.pace().soonMs());
  }

  public int unsentNotes() {
    return notes.size();
  }

  @Override
  public boolean hasLetter() {
    return hasAsks()
        || hasAnswers()
        || hasNotices()
        || hasSurvey()
        || !notes.isEmpty()
        || topics.stream().anyMatch(Topic::hasNote);
  }

  @Override
  public void draft() {
    if (answerer != null) {
      answerer.draft();
    }
  }

  @Override
  public byte[] write() {
    BitWriter out = new BitWriter();
    boolean asks = hasAsks();
    boolean answers = hasAnswers();
    boolean notices = hasNotices();
    boolean survey = hasSurvey();
    out.write(asks);
    if (asks) {
      out.writeSmall(all.plans().latestVersion() - 1);
    }
    out.write(answers);
    out.write(notices);
    out.write(survey);
    topics.stream().filter(Topic::hasNote).forEach(topic -> notes.add(topic.writeNote()));
    out.write(!notes.isEmpty());
    if (answerer != null && answers) {
      answerer.write(out);
    }
    if (notices) {
      new Notices(new ArrayList<>(leases.values()), floor).write(out);
      leases.clear();
      floor = Notices.NO_FLOOR;
    }
    if (survey) {
      channel().write(out);
    }
    if (!notes.isEmpty()) {
      out.writeSmall(notes.size() - 1);
      for (byte[] note : notes) {
        out.writeNear(note.length, 5);
        out.writeBytes(note);
      }
      notes.clear();
    }
    if (asks) {
      all.countObligations(0, asker().write(out).size());
    }
    return out.finish();
  }

  @Override
  public boolean read(byte[] letter) {
    if (held != null) {
      held = heldIsAdmitted ? null : held;
      return heldIsAdmitted;
    }
    BitReader in = new BitReader(letter);
    boolean asks = in.readBit();
    rouse();
    awaitsVersion = asks && in.readSmall() >= all.plans().latestVersion();
    if (awaitsVersion) {
      return false;
    }
    boolean answers = in.readBit();
    boolean notices = in.readBit();
    boolean survey = in.readBit();
    boolean noted = in.readBit();
    if (answers) {
      asker().read(in);
    }
    if (notices) {
      all.listener().noticed(line.peer(), Notices.read(all.participants(), in));
    }
    if (survey) {
      channel().read(in);
    }
    for (int left = noted ? in.readCount() + 1 : 0; left > 0; left--) {
      all.listener().noted(line.peer(), in.readBytes(in.readNear(5)));
    }
    return !asks || take(answerer(in).read(all.plans(), in), in);
  }

  @Override
  public void restart() {
    if (asker != null) {
      asker.restart();
    }
    if (answerer != null) {
      answerer.forget();
    }
    if (channel != null) {
      channel.close();
    }
    channel = null;
    answerer = null;
    held = null;
    topics.clear();
    notes.clear();
    all.listener().restarted(this, line.peer());
  }

  int peer() {
    return line.peer();
  }

  boolean awaitsVersion() {
    return awaitsVersion;
  }

  boolean isCongested() {
    return asker != null && asker.congested();
  }

  void review(boolean peerIsResponsive) {
    if (asker != null) {
      asker.review();
    }
    if (answerer != null) {
      answerer.review();
      if (!peerIsResponsive) {
        answerer.limitBacklog();
      }
    }
  }

  void rouse() {
    if (!roused) {
      roused = true;
      all.activate(this);
    }
    if (isCongested()) {
      all.noteCongested(this);
    }
  }

  /** True if the passing of time alone can give it nothing more to say. */
  boolean tryToRest() {
    roused =
        held != null
            || (asker != null && !asker.isAtRest())
            || (answerer != null && !answerer.isAtRest());
    if (!roused && asker != null) {
      asker.shrink();
    }
    return !roused;
  }

  /** The first epoch of the obligations that it holds back, or {@code Long.MAX_VALUE}. */
  long heldEpoch() {
    return held == null || heldIsAdmitted
        ? Long.MAX_VALUE
        : held.groups().getFirst().asked().first();
  }

  /** Returns the work that it took. */
  long admitHeld() {
    heldIsAdmitted = true;
    return held == null || answerer == null ? 0 : answerer.admitNow(held);
  }

  private boolean take(Asks asks, BitReader in) {
    Settler settler = all.settler();
    for (Asks.Group group : asks.groups()) {
      all.countObligations(group.items().size(), 0);
      all.listener().asked(line.peer(), group.asked().question(), group.items().size());
    }
    if (settler == null
        || asks.groups().isEmpty()
        || settler.isAtHand(asks.groups().getFirst().asked())) {
      answerer(in).admitSoon(asks);
      return true;
    }
    held = asks;
    heldIsAdmitted = false;
    all.hold(this);
    return false;
  }

  private Answerer answerer(BitReader in) {
    if (answerer == null) {
      Settler settler = all.settler();
      in.require(settler != null);
      answerer = new Answerer(line, Objects.requireNonNull(settler).shardOf(line.peer()));
      all.addAnswerer(this);
    }
    return answerer;
  }

  private boolean hasAsks() {
    return asker != null && asker.hasLetter();
  }

  private boolean hasAnswers() {
    return answerer != null && answerer.hasLetter();
  }

  private boolean hasSurvey() {
    return channel != null && channel.hasNews();
  }

  private boolean hasNotices() {
    return !leases.isEmpty() || floor != Notices.NO_FLOOR;
  }
}
