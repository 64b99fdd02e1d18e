package obligo.storage;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * What a journal holds back until it knows what became of a change of the rules. It is saved before
 * the change is proposed, so it binds every later leader.
 *
 * @param id a random number, so that the outcome of one change ends no promise to a later one
 */
public record ChangePromise(long id, Holds holds) {
  public static final ChangePromise NONE = new ChangePromise(0, Holds.NOTHING);

  public static final String WHY_NO_RESTATEMENT =
      "the rules are being changed, and a restatement must wait for the outcome";

  /** Each includes those before it. */
  public enum Holds {
    NOTHING,

    /** The change adds a state, which an earlier restatement says nothing of. */
    RESTATEMENTS,

    /** It changes the node's source, which so takes no record and seals no epoch. */
    THE_SOURCE
  }

  public boolean stands() {
    return holds != Holds.NOTHING;
  }

  /** What to save to end it. */
  public ChangePromise ended() {
    return new ChangePromise(id, Holds.NOTHING);
  }

  /** A new promise takes over all that this one holds back. */
  public ChangePromise then(ChangePromise saved) {
    if (!saved.stands()) {
      return saved.id == id ? NONE : this;
    }
    return new ChangePromise(saved.id, holds.compareTo(saved.holds) > 0 ? holds : saved.holds);
  }

  public static ChangePromise read(ByteReader in) {
    return new ChangePromise(in.readLong(), Holds.values()[in.readBelow(Holds.values().length)]);
  }

  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeVarint(holds.ordinal());
  }
}
