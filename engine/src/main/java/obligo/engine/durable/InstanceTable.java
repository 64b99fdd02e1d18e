package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Supplier;
import obligo.engine.rules.Plans;
import obligo.engine.store.Keys;
import obligo.engine.store.Table;
import obligo.engine.store.Tables;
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
import org.jspecify.annotations.Nullable;

/**
 * An owner's lasting instances, by {@link InstanceKeys}.
 *
 * <pre>
 * value = trigger index [is-folded [matches-then residual] match...]
 * match = slot node epoch value report                 the epoch counts from the instance's
 * </pre>
 *
 * <p>A trigger that is among the {@link SharedValues} has empty texts here, and {@code IS_LARGE} in
 * its index.
 */
final class InstanceTable {
  private static final int USUAL_BYTES = 64;
  private static final long IS_LARGE = 1L << Integer.SIZE;

  private final Tables tables;
  private final Plans plans;
  private final Names<QueryName> slots;
  private final SharedValues<Event> largeTriggers;
  private final LargeReports reports;
  private final Int2ObjectMap<BatchBytes> codecs = new Int2ObjectOpenHashMap<>();

  InstanceTable(Tables tables, Plans plans) {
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

  Lookup lookupOf(RulePlan rule, int storedNumber) {
    for (Lookup lookup : rule.lookups()) {
      if (lookup.name().equals(slots.get(storedNumber))) {
        return lookup;
      }
    }
    throw new IllegalStateException(
        "A stored instance reads what " + rule.source().name() + " does not");
  }

  StoredInstance create(InstanceId id, Event trigger, int index) {
    return create(id, SharedValues.areLarge(trigger.texts()), () -> trigger, index);
  }

  private StoredInstance create(
      InstanceId id, boolean isLarge, Supplier<Event> trigger, int index) {
    int version = versionOf(id);
    RulePlan rule = plans.version(version).rule(id.rule());
    return new StoredInstance(id, version, rule, isLarge, trigger, index);
  }

  @Nullable StoredInstance get(InstanceId id) {
    byte[] value = tables.get(Table.INSTANCES, InstanceKeys.of(id));
    return value == null ? null : read(id, new ByteReader(value));
  }

  List<StoredInstance> scan(InstanceId from, InstanceId end, int limit) {
    return tables.scan(Table.INSTANCES, InstanceKeys.of(from), InstanceKeys.of(end), limit).stream()
        .map(row -> read(InstanceKeys.read(new ByteReader(row.key())), new ByteReader(row.value())))
        .toList();
  }

  /** A large trigger may go with it, so that must not be asked for afterwards. */
  void delete(StoredInstance instance) {
    byte[] key = InstanceKeys.of(instance.id);
    reports.keepOnly(new Matches(), instance, key);
    delete(Table.INSTANCES, key, instance.id, instance.isLarge);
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
      out.writeVarint(storedNumberOf(instance.rule.lookups().get(matches.obligation(row))));
      out.writeVarint(matches.node(row));
      out.writeZigzag(matches.epoch(row) - instance.id.epoch());
      out.writeVarint(matches.value(row));
      matches.report(row).write(out);
    }
    byte[] key = InstanceKeys.of(instance.id);
    reports.keepOnly(matches, instance, key);
    put(Table.INSTANCES, key, instance, out);
  }

  /** Puts it in another table, as it was before any answer. */
  void putUnanswered(Table table, byte[] key, StoredInstance instance) {
    put(table, key, instance, begin(instance));
  }

  private void put(Table table, byte[] key, StoredInstance instance, ByteWriter value) {
    tables.put(table, key, value.toByteArray());
    if (instance.isLarge) {
      largeTriggers.addUser(
          nameOfTrigger(instance.id),
          out -> codecOf(instance.version).writeEvent(instance.trigger(), out),
          table,
          key);
    }
  }

  private static byte[] nameOfTrigger(InstanceId id) {
    var name = new ByteWriter();
    Keys.writeNumber(name, id.epoch());
    Keys.writeNumber(name, id.entry());
    return name.toByteArray();
  }

  private ByteWriter begin(StoredInstance instance) {
    var out = new ByteWriter(USUAL_BYTES);
    Event trigger = instance.trigger();
    if (instance.isLarge) {
      trigger = new Event(trigger.type(), trigger.words(), SharedValues.emptied(trigger.texts()));
    }
    codecOf(instance.version).writeEvent(trigger, out);
    out.writeVarint(instance.index + (instance.isLarge ? IS_LARGE : 0));
    return out;
  }

  StoredInstance read(InstanceId id, ByteReader in) {
    BatchBytes codec = codecOf(versionOf(id));
    Event trigger = codec.readEvent(in);
    long index = in.readVarint();
    StoredInstance instance =
        index >= IS_LARGE
            ? create(
                id,
                /* isLarge= */ true,
                () -> largeTriggers.get(nameOfTrigger(id), codec::readEvent),
                (int) index)
            : create(id, /* isLarge= */ false, () -> trigger, (int) index);
    if (in.hasMore() && in.readBool()) {
      instance.matchesAfterFolding = in.readInt();
      instance.residual = ResidualCodec.read(in, instance.rule);
    }
    while (in.hasMore()) {
      int slot = lookupOf(instance.rule, in.readInt()).slot();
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

  private int versionOf(InstanceId id) {
    return plans.rulebook().inForceAt(id.epoch()).number();
  }

  private BatchBytes codecOf(int version) {
    RuleSet rules = plans.version(version).ruleSet();
    return codecs.computeIfAbsent(version, _ -> new BatchBytes(rules.schema(), Integer.MAX_VALUE));
  }
}
