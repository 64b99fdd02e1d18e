package obligo.engine.durable.owner;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.engine.durable.rows.Names;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.SharedValues;
import obligo.engine.rules.Plans;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.RuleSet;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.QueryName;
import obligo.planner.ResidualCodec;
import obligo.planner.RulePlan;
import obligo.planner.Values;
import obligo.protocol.InstanceId;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import obligo.state.Tables;
import org.jspecify.annotations.Nullable;

/**
 * An owner's lasting instances, by {@link InstanceKeys}.
 *
 * <pre>
 * value = [step] trigger index [open-through] [count id...] [is-folded [matches-then residual] match...]
 * step  = instance template digest node floor nonce
 * match = slot node epoch value report                 the epoch counts from the instance's
 * </pre>
 *
 * <p>A trigger that is among the {@link SharedValues} has empty texts here, and {@code IS_LARGE} in
 * its index. The ids are those of its steps, if the index has {@code HAS_STEPS}. From version 4,
 * the bits above those say how late the trigger came, but for {@code OUTLIVED_A_LOSS}.
 */
public final class InstanceTable {
  private static final int USUAL_BYTES = 64;
  private static final int ROWS_A_READ = 64;
  private static final int BYTES_A_PAGE = 1 << 20;
  private static final int MANY_MATCHES = 1 << 16;
  private static final long IS_LARGE = 1L << Integer.SIZE;
  private static final long HAS_STEPS = IS_LARGE << 1;
  private static final long DELAY_UNIT = HAS_STEPS << 1;
  private static final long OUTLIVED_A_LOSS = 1L << 62;

  record Page(List<StoredInstance> rows, boolean isLast) {}

  /** The trigger and the index, with its flags. */
  record Head(Event small, long flagged) {
    static Head read(ByteReader in, BatchBytes codec) {
      return new Head(codec.readEvent(in), in.readVarint());
    }

    int index() {
      return (int) flagged;
    }

    boolean isLarge() {
      return (flagged & IS_LARGE) != 0;
    }
  }

  private final Tables tables;
  private final Plans plans;
  private final Names<QueryName> slots;
  private final SharedValues<Event> largeTriggers;
  private final LargeReports reports;
  private final Int2ObjectMap<BatchBytes> codecs = new Int2ObjectOpenHashMap<>();

  public InstanceTable(Tables tables, Plans plans) {
    this.tables = tables;
    this.plans = plans;
    slots = new Names<>(tables, Progress.SLOT, QueryName::write, QueryName::read);
    largeTriggers = new SharedValues<>(tables, Progress.TRIGGER);
    reports = new LargeReports(tables, new KeyDigest(plans.cache().digestSecret()));
  }

  LargeReports reports() {
    return reports;
  }

  int storedNumberOf(Lookup lookup) {
    return slots.numberOf(lookup.name());
  }

  /**
   * The lookup that a tag's slot names. Null if the tag is of another step that had the same id.
   */
  @Nullable Lookup lookupOfTag(StoredInstance instance, int slot) {
    if (instance.step == null) {
      return lookupOf(instance, slot);
    }
    return instance.step.nonce() == slot ? instance.step.lookup() : null;
  }

  private Lookup lookupOf(StoredInstance instance, int storedNumber) {
    for (Lookup lookup : instance.lookups()) {
      if (lookup.name().equals(slots.get(storedNumber))) {
        return lookup;
      }
    }
    throw new IllegalStateException(
        "A stored instance reads what " + instance.rule.source().name() + " does not");
  }

  StoredInstance create(InstanceId id, Event trigger, int index) {
    return new StoredInstance(
        id,
        null,
        versionOf(id),
        ruleOf(id),
        SharedValues.areLarge(trigger.texts()),
        () -> trigger,
        index);
  }

  public boolean isEmpty() {
    return Stream.of(Table.INSTANCES, Table.RELEASES)
        .allMatch(table -> tables.scan(table, Keys.first(), Keys.end(), 1).isEmpty());
  }

  @Nullable StoredInstance get(InstanceId id) {
    byte[] value = tables.get(Table.INSTANCES, InstanceKeys.of(id));
    return value == null ? null : read(id, new ByteReader(value));
  }

  /** A row without its steps and matches, however many those are. It must not be put. */
  @Nullable StoredInstance headOf(InstanceId id) {
    byte[] value = tables.get(Table.INSTANCES, InstanceKeys.of(id));
    return value == null ? null : read(id, new ByteReader(value), /* isWhole= */ false);
  }

  /** Up to so many rows. There are fewer if they are large, but none only in the last page. */
  Page scan(InstanceId from, InstanceId end, int limit) {
    List<StoredInstance> page = new ArrayList<>();
    long bytes = 0;
    for (byte[] next = InstanceKeys.of(from); page.size() < limit && bytes < BYTES_A_PAGE; ) {
      int count = Math.min(ROWS_A_READ, limit - page.size());
      List<Row> rows = tables.scan(Table.INSTANCES, next, InstanceKeys.of(end), count);
      for (Row row : rows) {
        if (bytes >= BYTES_A_PAGE) {
          return new Page(page, false);
        }
        page.add(read(InstanceKeys.read(new ByteReader(row.key())), new ByteReader(row.value())));
        bytes += row.value().length;
      }
      if (rows.size() < count) {
        return new Page(page, true);
      }
      next = Keys.after(rows.getLast().key());
    }
    return new Page(page, false);
  }

  /** A large trigger may go with it, so that must not be asked for afterwards. */
  void delete(StoredInstance instance) {
    byte[] key = InstanceKeys.of(instance.id);
    reports.keepOnly(new Matches(), instance, key);
    delete(Table.INSTANCES, key, instance.instance(), instance.isLarge);
  }

  /** The same for a row of any table that holds an instance. */
  void delete(Table table, byte[] key, InstanceId id, boolean isLarge) {
    tables.delete(table, key);
    if (isLarge) {
      largeTriggers.removeUser(nameOfTrigger(id), table, key);
    }
  }

  void put(StoredInstance instance) {
    ByteWriter out = begin(instance);
    Matches matches = instance.matches;
    if (instance.residual != null) {
      out.writeBool(true);
      out.writeVarint(instance.matchesAfterFolding);
      ResidualCodec.write(instance.residual, instance.rule, out);
    } else if (matches.size() > 0) {
      out.writeBool(false);
    }
    for (int row = 0; row < matches.size(); row++) {
      out.writeVarint(storedNumberOf(instance.lookupOfMatch(row)));
      out.writeVarint(matches.node(row));
      out.writeZigzag(matches.epoch(row) - instance.instance().epoch());
      out.writeVarint(matches.value(row));
      matches.report(row).write(out);
    }
    byte[] key = InstanceKeys.of(instance.id);
    if (instance.canBeToldAgain()) {
      tables.putLazily(Table.INSTANCES, key, out.toByteArray());
    } else {
      reports.keepOnly(matches, instance, key);
      put(Table.INSTANCES, key, instance, out);
    }
  }

  /** Puts it in another table, as it was before any answer. */
  void putUnanswered(Table table, byte[] key, StoredInstance instance) {
    put(table, key, instance, begin(instance));
  }

  private void put(Table table, byte[] key, StoredInstance instance, ByteWriter value) {
    tables.put(table, key, value.toByteArray());
    if (instance.isLarge) {
      largeTriggers.addUser(
          nameOfTrigger(instance.instance()),
          out -> codecOf(instance.version).writeEvent(instance.trigger(), out),
          table,
          key);
    }
  }

  static byte[] nameOfTrigger(InstanceId id) {
    var name = new ByteWriter();
    Keys.writeNumber(name, id.epoch());
    Keys.writeNumber(name, id.entry());
    return name.toByteArray();
  }

  private ByteWriter begin(StoredInstance instance) {
    var out = new ByteWriter(USUAL_BYTES);
    if (instance.step != null) {
      write(instance.step, instance.rule, out);
    }
    Event trigger = instance.trigger();
    if (instance.isLarge) {
      trigger = new Event(trigger.type(), trigger.words(), SharedValues.emptied(trigger.texts()));
    }
    codecOf(instance.version).writeEvent(trigger, out);
    out.writeVarint(
        instance.index
            + (instance.isLarge ? IS_LARGE : 0)
            + (instance.steps.isEmpty() ? 0 : HAS_STEPS)
            + instance.delay * DELAY_UNIT
            + (instance.openThrough < 0 ? 0 : OUTLIVED_A_LOSS));
    if (instance.openThrough >= 0) {
      out.writeVarint(instance.openThrough);
    }
    if (!instance.steps.isEmpty()) {
      out.writeVarint(instance.steps.size());
      instance.steps.forEach(step -> InstanceKeys.write(out, step));
    }
    return out;
  }

  private void write(StoredInstance.Step step, RulePlan rule, ByteWriter out) {
    InstanceKeys.write(out, step.instance());
    out.writeVarint(storedNumberOf(step.lookup()));
    out.writeRaw(Keys.ofDigest(step.key().high(), step.key().low()), 0, Keys.DIGEST_BYTES);
    out.writeZigzag(StoredSteps.nodeOf(rule, step.lookup()));
    out.writeVarint(step.floor());
    out.writeVarint(step.nonce());
  }

  private StoredInstance.Step readStep(ByteReader in) {
    InstanceId instance = InstanceKeys.read(in);
    QueryName template = slots.get(in.readInt());
    var digest = ByteBuffer.wrap(in.readRaw(Keys.DIGEST_BYTES));
    return new StoredInstance.Step(
        instance,
        StoredSteps.lookupOf(ruleOf(instance), template, (int) in.readZigzag()),
        new StoredInstance.Key(digest.getLong(), digest.getInt()),
        in.readVarint(),
        in.readInt());
  }

  StoredInstance read(InstanceId key, ByteReader in) {
    return read(key, in, /* isWhole= */ true);
  }

  private StoredInstance read(InstanceId key, ByteReader in, boolean isWhole) {
    StoredInstance.Step step = StepOrder.isStep(key) ? readStep(in) : null;
    InstanceId id = step == null ? key : step.instance();
    BatchBytes codec = codecOf(versionOf(id));
    Head head = Head.read(in, codec);
    boolean isLarge = head.isLarge();
    Supplier<Event> trigger =
        isLarge ? () -> largeTriggers.get(nameOfTrigger(id), codec::readEvent) : head::small;
    var instance =
        new StoredInstance(key, step, versionOf(id), ruleOf(id), isLarge, trigger, head.index());
    instance.delay = (int) (head.flagged % OUTLIVED_A_LOSS / DELAY_UNIT);
    instance.openThrough = head.flagged >= OUTLIVED_A_LOSS ? in.readVarint() : -1;
    if (!isWhole) {
      return instance;
    } else if ((head.flagged & HAS_STEPS) != 0) {
      instance.steps =
          IntStream.range(0, in.readCount()).mapToObj(_ -> InstanceKeys.read(in)).toList();
    }
    if (in.hasMore() && in.readBool()) {
      instance.matchesAfterFolding = in.readInt();
      instance.residual = ResidualCodec.read(in, instance.rule);
    }
    for (int bytes = in.remaining(); in.hasMore(); ) {
      if (instance.matches.size() == MANY_MATCHES) {
        // To double their array would leave up to half of it unused.
        long all = (long) MANY_MATCHES * bytes / (bytes - in.remaining());
        instance.matches.reserve((int) (all + MANY_MATCHES));
      }
      int slot = lookupOf(instance, in.readInt()).slot();
      reports.addMatch(
          instance,
          slot,
          in.readInt(),
          id.epoch() + in.readZigzag(),
          in.readVarint(),
          Values.read(in));
    }
    return instance;
  }

  private RulePlan ruleOf(InstanceId id) {
    return plans.version(versionOf(id)).rule(id.rule());
  }

  private int versionOf(InstanceId id) {
    return plans.rulebook().inForceAt(id.epoch()).number();
  }

  private BatchBytes codecOf(int version) {
    RuleSet rules = plans.version(version).ruleSet();
    return codecs.computeIfAbsent(version, _ -> new BatchBytes(rules.schema(), Integer.MAX_VALUE));
  }
}
