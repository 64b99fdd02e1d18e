package obligo.monitor.plan;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.model.EventType;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * One key at one place. Whatever the rules of a triggering event ask about it travels as a single
 * obligation. A plan has one object for each join.
 */
public final class Join {
  private static final int CONSTANT = -1;

  private final int id;
  private final Place place;
  private final boolean hasConstants;
  private final @Nullable NodeSet named;
  private final List<Field> boundFields = new ArrayList<>();

  // For each word of the key: where it is in the bindings, or else its constant value.
  private final int[] sources;
  private final long[] constants;

  private final boolean isGlobal;
  private final List<AtomQuery> queries = new ArrayList<>();
  private long mostNodes = 1;

  @SuppressWarnings({"unused", "UnusedVariable"}) // Only the collector reads it.
  private @Nullable Plan plan;

  /** Each part of the key is a {@link Field} of the trigger or a {@link Literal}. */
  Join(
      int id,
      @Nullable EventType trigger,
      List<Object> key,
      Place place,
      @Nullable NodeSet named,
      Digests digests) {
    this.id = id;
    this.place = place;
    this.isGlobal = trigger == null;
    this.named = named;
    var from = new IntArrayList();
    var values = new LongArrayList();
    for (Object part : key) {
      if (part instanceof Field field) {
        boundFields.add(field);
        for (int word = 0; word < Digests.width(field); word++) {
          from.add(Bindings.offset(requireNonNull(trigger), field) + word);
          values.add(0);
        }
      } else {
        for (long word : digests.wordsOf((Literal) part)) {
          from.add(CONSTANT);
          values.add(word);
        }
      }
    }
    hasConstants = boundFields.size() < key.size();
    sources = from.toIntArray();
    constants = values.toLongArray();
  }

  public int id() {
    return id;
  }

  public Place place() {
    return place;
  }

  /** The nodes of a place that the rule names, or null if the trigger decides. */
  public @Nullable NodeSet named() {
    return named;
  }

  public boolean isAtGroup() {
    return named != null && named.size() > 1;
  }

  /** The fields of the trigger that are part of the key. */
  public List<Field> boundFields() {
    return boundFields;
  }

  /** Whether some part of the key is not a field of the trigger. */
  public boolean hasConstants() {
    return hasConstants;
  }

  /** The highest number of nodes that one of its queries counts to, and at least 1. */
  public long mostNodes() {
    return mostNodes;
  }

  /** Whether it belongs to rules of {@code on epoch} and {@code on start}. */
  public boolean isGlobal() {
    return isGlobal;
  }

  /** The atoms that read it. */
  public List<AtomQuery> queries() {
    return queries;
  }

  /** Only while the plan is being made. */
  void add(AtomQuery query) {
    queries.add(query);
    mostNodes = Math.clamp(query.mostNodes(), mostNodes, Integer.MAX_VALUE);
  }

  /**
   * Keeps the plan from being collected while this is in use. Every query, request and template of
   * a query leads to a join, so none of them can meet its twin from a second compilation.
   */
  void belongTo(Plan whole) {
    plan = whole;
  }

  public int keyWidth() {
    return sources.length;
  }

  public void putKey(long[] bindings, long[] key) {
    for (int word = 0; word < sources.length; word++) {
      key[word] = sources[word] == CONSTANT ? constants[word] : bindings[sources[word]];
    }
  }
}
