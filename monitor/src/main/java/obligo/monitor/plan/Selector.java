package obligo.monitor.plan;

/**
 * What an obligation wants to know of one index. Its epochs count from the obligation's own.
 *
 * @param limit how many matches are enough, or 0 if all are wanted. They are the latest if the
 *     window lies in the past, and otherwise the earliest
 * @param fields the {@linkplain Index#bit values} that each match must bring, for the owner's tests
 * @param byNode whether each match must name its node
 */
public record Selector(Index index, long first, long last, int limit, long fields, boolean byNode) {
  public boolean wantsLatest() {
    return first < 0 && last <= 0;
  }

  /** One that serves both. The earliest n matches from one start serve every deadline. */
  Selector merge(Selector other) {
    boolean countAlike =
        limit > 0
            && other.limit > 0
            && wantsLatest() == other.wantsLatest()
            && (wantsLatest() ? last == other.last : first == other.first);
    return new Selector(
        index,
        Math.min(first, other.first),
        Math.max(last, other.last),
        countAlike ? Math.max(limit, other.limit) : 0,
        fields | other.fields,
        byNode || other.byNode);
  }
}
