package obligo.monitor.letters;

import static obligo.model.Epochs.FOREVER;

import obligo.monitor.plan.Question;
import obligo.monitor.time.Pace;
import org.jspecify.annotations.Nullable;

/**
 * When an owner asks one settler for progress marks. Most obligations end with a sighting, long
 * before their deadline, so it wishes for a mark only when a deadline draws near.
 */
final class Wishes {
  private static final int WISH_AHEAD_EPOCHS = 3;
  private static final int WISH_LENGTH_EPOCHS = 32;

  /** From a mark that is still on its way to a deadline that is just coming near. */
  private static final int NEAR_DUES_EPOCHS = 8;

  /**
   * However far off its deadlines, an obligation hears this often, so that journals can be trimmed.
   */
  private static final int REFRESH_EPOCHS = 256;

  private static final Asks.Wish NO_WISH = new Asks.Wish(FOREVER, -1);

  private final Asker asker;
  private final Pace pace;
  private Asks.Wish wished = NO_WISH;
  private long wishedIn = -1;
  private long quietSince;

  /** How many open obligations need a progress mark in every epoch. */
  private int markHungry;

  Wishes(Asker asker, Pace pace) {
    this.asker = asker;
    this.pace = pace;
  }

  void count(Question question, int opened) {
    markHungry += question.needsEveryMark() ? opened : 0;
  }

  boolean needsEveryMark() {
    return markHungry > 0;
  }

  /** The settler is a new monitor, which has heard no wish. */
  void restart() {
    wished = NO_WISH;
    wishedIn = -1;
  }

  void noteSent(Asks.Wish wish, long letter) {
    wished = wish;
    wishedIn = letter;
    noteContact();
  }

  void noteContact() {
    quietSince = pace.epoch();
  }

  boolean lacks(long due) {
    return isNear(due) && !isWishedFor(due);
  }

  /** The epoch whose deadline a wish must leave by. */
  long neededFor(Asks.Wish wish) {
    long unwished = markHungry == 0 ? firstUnwished() : FOREVER;
    return unwished < FOREVER ? unwished : wish.from();
  }

  /**
   * The wish that the next letter should carry.
   *
   * @param dueSoon whether that letter has obligations that are about to fall due, so that a mark
   *     which is already on its way may not speak for them
   */
  Asks.@Nullable Wish next(boolean dueSoon) {
    long due = asker.firstAwaited();
    long epoch = Math.max(pace.epoch(), asker.mark());
    if (markHungry > 0 && asker.mark() < FOREVER) {
      long from = Math.min(due, Math.max(asker.mark() + 1, pace.epoch() - WISH_LENGTH_EPOCHS));
      boolean coming = isWishedFor(from) && wished.through() > epoch + WISH_AHEAD_EPOCHS;
      return coming && !dueSoon
          ? null
          : new Asks.Wish(dueSoon ? Math.min(from, epoch) : from, epoch + WISH_LENGTH_EPOCHS);
    }
    if (isNear(due) && (dueSoon || firstUnwished() < FOREVER)) {
      return Asks.Wish.of(due, asker.awaitedWithin(WISH_LENGTH_EPOCHS));
    }
    boolean longQuiet = pace.epoch() - quietSince > REFRESH_EPOCHS;
    return longQuiet && asker.hasAsked() ? new Asks.Wish(pace.epoch(), pace.epoch()) : null;
  }

  /** The first epoch that is nearly due and has no mark coming, or {@code FOREVER}. */
  private long firstUnwished() {
    long first = asker.firstAwaited();
    for (long left = isNear(first) ? asker.awaitedWithin(NEAR_DUES_EPOCHS) : 0;
        left != 0;
        left &= left - 1) {
      long due = first + Long.numberOfTrailingZeros(left);
      if (lacks(due)) {
        return due;
      }
    }
    return FOREVER;
  }

  boolean isNear(long due) {
    return due < FOREVER && (due <= pace.epoch() + WISH_AHEAD_EPOCHS || pace.stalled());
  }

  private boolean isWishedFor(long due) {
    if (due <= asker.mark()) {
      return wishedIn >= asker.heard() && wished.from() <= asker.mark();
    }
    return wished.contains(due);
  }
}
