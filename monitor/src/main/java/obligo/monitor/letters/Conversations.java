package obligo.monitor.letters;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import obligo.monitor.Seating;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Question;
import obligo.monitor.post.Post;
import obligo.monitor.settler.Settler;
import obligo.monitor.survey.StandingOrder;
import obligo.monitor.time.Pace;
import org.jspecify.annotations.Nullable;

/** One monitor's conversations, and what they have in common. */
public final class Conversations {
  /** What a monitor hears of its conversations. */
  public interface Listener {
    void asked(int peer, Question question, int obligations);

    /** The peer asks for diaries. */
    void ordered(int peer, StandingOrder order);

    /** A note of some {@link Conversation.Topic} has come. */
    void noted(int peer, byte[] note);

    void noticed(int peer, Notices notices);

    /** The peer has a new monitor, which has been told nothing. */
    void restarted(Conversation conversation, int peer);
  }

  private final Seating seating;
  private final Plans plans;
  private final @Nullable Settler settler;
  private final Post post;
  private final Pace pace;
  private final Listener listener;
  private final Set<Conversation> active = new LinkedHashSet<>();

  /** Those whose peers must be told of a close, however long they have been at rest. */
  private final Set<Conversation> answerers = new LinkedHashSet<>();

  private final Set<Conversation> holding = new LinkedHashSet<>();
  private final Set<Conversation> congested = new LinkedHashSet<>();

  /** Obligations lately taken on, less those asked of others. */
  private double answering;

  private long obligationsHandled;

  /** A hub has no settler. */
  public Conversations(
      Seating seating,
      Plans plans,
      @Nullable Settler settler,
      Post post,
      Pace pace,
      Listener listener) {
    this.seating = seating;
    this.plans = plans;
    this.settler = settler;
    this.post = post;
    this.pace = pace;
    this.listener = listener;
  }

  /** For the post, which keeps it. */
  public Conversation begin(int peer) {
    return new Conversation(this, peer, pace, deadlineMs -> post.hurry(peer, deadlineMs));
  }

  public Conversation with(int peer) {
    return (Conversation) post.correspondent(peer);
  }

  /**
   * Time has passed, so progress marks may be owed or wanted. In a large cluster most conversations
   * have nothing open, and are left alone.
   */
  public void review() {
    answering *= 0.98;
    pace.preferOddEpochs(answering > 0);
    if (settler != null && settler.closed()) {
      answerers.forEach(Conversation::rouse);
      answerers.clear();
    }
    for (Conversation each : List.copyOf(active)) {
      each.review(post.isResponsive(each.peer()));
      if (each.awaitsVersion()) {
        post.redeliver(each.peer());
      } else if (each.tryToRest()) {
        active.remove(each);
      }
    }
  }

  /** Whether a letter to this peer has gone unacknowledged by more than one route. */
  public boolean isOverdue(int peer) {
    return post.isOverdue(peer);
  }

  /** Whether a settler that is there cannot keep up with what we ask. */
  public boolean outpaceASettler() {
    congested.removeIf(each -> !each.isCongested());
    return congested.stream().anyMatch(each -> post.isResponsive(each.peer()));
  }

  /**
   * Admits the held letter with the oldest epochs. Owners that catch up thus fall into step, and
   * the journal is read back once for them all.
   *
   * @return the work that it took, or 0 if no letter is held
   */
  public long admitOldestHeld() {
    holding.removeIf(each -> each.heldEpoch() == Long.MAX_VALUE);
    Conversation oldest =
        holding.stream().min(Comparator.comparingLong(Conversation::heldEpoch)).orElse(null);
    if (oldest == null) {
      return 0;
    }
    long work = oldest.admitHeld();
    post.redeliver(oldest.peer());
    return 1 + work;
  }

  /** How many obligations have been asked of others or taken on, in all. */
  public long obligationsHandled() {
    return obligationsHandled;
  }

  void countObligations(int takenOn, int asked) {
    obligationsHandled += takenOn + asked;
    answering += takenOn - asked;
  }

  void activate(Conversation conversation) {
    active.add(conversation);
  }

  void noteCongested(Conversation conversation) {
    congested.add(conversation);
  }

  void addAnswerer(Conversation conversation) {
    answerers.add(conversation);
  }

  void hold(Conversation conversation) {
    holding.add(conversation);
  }

  Plans plans() {
    return plans;
  }

  @Nullable Settler settler() {
    return settler;
  }

  Listener listener() {
    return listener;
  }

  int participants() {
    return seating.layout().participants();
  }

  int fingerprintSetting() {
    return seating.tuning().fingerprintBits();
  }
}
