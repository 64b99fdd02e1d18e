package obligo.engine.durable.rows;

import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.state.Keys;
import obligo.state.Table;
import obligo.state.Tables;

/** {@link SharedValues} that are named by their digests, so that equal ones are kept once. */
public final class NamedValues {
  private final KeyDigest digest;
  private final SharedValues<Values> shared;
  private final Recent<Values, byte[]> names = new Recent<>();

  public NamedValues(Tables tables, Progress kind, KeyDigest digest) {
    this.digest = digest;
    shared = new SharedValues<>(tables, kind);
  }

  public boolean isEmpty() {
    return shared.isEmpty();
  }

  public Values get(byte[] name) {
    return shared.get(name, Values::read);
  }

  /** Keeps them for a row, and returns their name. */
  public byte[] addUser(Values values, Table table, byte[] user) {
    byte[] name = nameOf(values);
    shared.addUser(name, values::write, table, user);
    return name;
  }

  public void removeUser(byte[] name, Table table, byte[] user) {
    shared.removeUser(name, table, user);
  }

  public byte[] nameOf(Values values) {
    byte[] name = names.get(values);
    if (name == null) {
      name = digestOf(values);
      names.put(values, name, SharedValues.charsOf(values.texts()));
    }
    return name;
  }

  private byte[] digestOf(Values values) {
    digest.beginKeyOfState(); // Such a key is hashed whole.
    digest.word(values.words().length);
    digest.word(values.texts().length);
    for (long word : values.words()) {
      digest.word(word);
    }
    for (String text : values.texts()) {
      digest.text(text);
    }
    digest.finish();
    return Keys.ofDigest(digest.high(), (int) digest.low());
  }
}
