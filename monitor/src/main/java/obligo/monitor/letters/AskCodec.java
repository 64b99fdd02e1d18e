package obligo.monitor.letters;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.bits.Deltas;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.monitor.settler.Watch;

/**
 * Packs obligations. Each end has one for a stream, and both remember the same of earlier letters.
 *
 * <pre>
 * asks     = groups, group*, withdrawals, serial gap*, wish? [from, length, skips? [a bit for each]]
 * group    = question, anchor, resume? [resume], fingerprint bits, items, item*
 * question = its place among those used before; or else its version and probes
 * item     = (gap between sorted fingerprints | whole key), parameters
 * </pre>
 */
final class AskCodec {
  private static final int MOST_QUESTIONS = 256;

  private record Received(long keyHash, Event trigger) implements Asks.Item {}

  /** The most recently used first. */
  private final List<Question> questions = new ArrayList<>(2);

  private final Series.ByFields series = new Series.ByFields();
  private final Glossary glossary = new Glossary();
  private long anchor;
  private int fingerprintBits = Watch.WHOLE;
  private long serials;

  void write(Asks asks, BitWriter out) {
    out.writeSmall(asks.groups().size());
    asks.groups().forEach(group -> write(group, out));
    out.writeSmall(asks.withdrawn().length);
    Deltas deltas = new Deltas(4);
    long serial = serials;
    for (long withdrawn : asks.withdrawn()) {
      deltas.write(serial - withdrawn - 1, out);
      serial = withdrawn;
    }
    Asks.Wish wish = asks.wish();
    out.write(wish != null);
    if (wish != null) {
      out.writeSigned(wish.from() - anchor);
      out.writeSmall(wish.through() - wish.from());
      if (wish.through() > wish.from()) {
        out.write(wish.skipped() != 0);
        out.write(
            wish.skipped() >>> 1,
            wish.skipped() == 0 ? 0 : (int) (wish.through() - wish.from() - 1));
      }
    }
  }

  Asks read(Plans plans, BitReader in) {
    List<Asks.Group> groups = new ArrayList<>();
    long limit = serials + Asks.MOST_OBLIGATIONS;
    for (int left = in.readCount(); left > 0; left--) {
      groups.add(readGroup(plans, (int) (limit - serials), in));
    }
    long[] withdrawn = new long[in.readCount()];
    Deltas deltas = new Deltas(4);
    long serial = serials;
    for (int i = 0; i < withdrawn.length; i++) {
      serial -= deltas.read(in) + 1;
      withdrawn[i] = serial;
    }
    if (!in.readBit()) {
      return new Asks(groups, withdrawn, null);
    }
    long from = anchor + in.readSigned();
    long length = in.readSmall();
    boolean skips = length > 0 && in.readBit();
    in.require(Math.abs(from) < FOREVER && length < (skips ? Long.SIZE : FOREVER));
    long skipped = skips ? in.read((int) length - 1) << 1 : 0;
    return new Asks(
        groups, withdrawn, new Asks.Wish(from, Math.min(from + length, FOREVER), skipped));
  }

  private void write(Asks.Group group, BitWriter out) {
    Watch.Asked asked = group.asked();
    Question question = asked.question();
    write(question, out);
    out.writeSigned(asked.anchor() - anchor);
    anchor = asked.anchor();
    long skipped = asked.first() - Math.max(0, anchor + question.first());
    out.writeSmall(skipped);
    out.writeSigned(asked.fingerprintBits() - fingerprintBits);
    fingerprintBits = asked.fingerprintBits();
    out.writeSmall(group.items().size() - 1);
    serials += group.items().size();
    int gapBits = gapBits(group.items().size());
    Series keys = keysOf(question);
    Series parameters = series.of(question.parameters());
    long previous = 0;
    for (Asks.Item item : group.items()) {
      if (fingerprintBits == Watch.WHOLE) {
        keys.write(item.trigger(), out);
      } else {
        long fingerprint = item.keyHash() >>> (Watch.WHOLE - fingerprintBits);
        writeRice(fingerprint - previous, gapBits, out);
        previous = fingerprint;
      }
      glossary.write(item.trigger(), question.parameters(), parameters, out);
    }
  }

  private Asks.Group readGroup(Plans plans, int most, BitReader in) {
    Question question = readQuestion(plans, in);
    anchor += in.readSigned();
    long skipped = in.readSmall();
    long bits = fingerprintBits + in.readSigned();
    in.require(
        anchor >= 0
            && anchor <= 2 * Epochs.MAX
            && skipped < FOREVER
            && bits > 0
            && bits <= Watch.WHOLE);
    in.require(bits == Watch.WHOLE || !question.strand().key().isEmpty());
    fingerprintBits = (int) bits;
    int count = in.readAtMost(most - 1) + 1;
    serials += count;
    boolean whole = fingerprintBits == Watch.WHOLE;
    boolean bare = question.parameters().isEmpty() && (!whole || question.strand().key().isEmpty());
    int gapBits = gapBits(count);
    Series keys = keysOf(question);
    Series parameters = series.of(question.parameters());
    List<Received> items = new ArrayList<>();
    long fingerprint = 0;
    while (items.size() < count) {
      Event trigger = bare ? Event.UNDECLARED : Values.blank(question.strand().trigger());
      long keyHash;
      if (whole) {
        keys.read(trigger, in);
        keyHash = question.strand().keyHash(trigger);
      } else {
        fingerprint += readRice(gapBits, in);
        keyHash = fingerprint << (Watch.WHOLE - fingerprintBits);
      }
      glossary.read(trigger, question.parameters(), parameters, in);
      items.add(new Received(keyHash, trigger));
    }
    long resume = Math.max(0, anchor + question.first()) + skipped;
    return new Asks.Group(new Watch.Asked(question, anchor, resume, fingerprintBits), items);
  }

  private Series keysOf(Question question) {
    return series.of(fingerprintBits == Watch.WHOLE ? question.strand().key() : List.of());
  }

  private void write(Question question, BitWriter out) {
    int place = questions.indexOf(question);
    out.writeSmall(place < 0 ? questions.size() : place);
    if (place < 0) {
      out.writeSmall(question.version() - 1);
      out.writeSmall(question.probes().size() - 1);
      int previous = -1;
      for (Probe probe : question.probes()) {
        out.writeSmall(probe.id() - previous - 1);
        previous = probe.id();
      }
    }
    use(question, place);
  }

  private Question readQuestion(Plans plans, BitReader in) {
    int place = in.readAtMost(questions.size());
    if (place < questions.size()) {
      return use(questions.get(place), place);
    }
    Plan plan = plans.version(in.readAtMost(plans.latestVersion() - 1) + 1);
    List<Probe> probes = new ArrayList<>();
    int id = -1;
    for (int left = in.readCount() + 1; left > 0; left--) {
      id += in.readAtMost(plan.probes().size() - id - 2) + 1;
      probes.add(plan.probes().get(id));
      in.require(probes.getLast().strand().equals(probes.getFirst().strand()));
    }
    return use(plans.shared(new Question(plan.version().number(), probes)), -1);
  }

  private Question use(Question question, int place) {
    if (place >= 0 || questions.size() == MOST_QUESTIONS) {
      questions.remove(place >= 0 ? place : MOST_QUESTIONS - 1);
    }
    questions.addFirst(question);
    return question;
  }

  /** Sorted hashes have geometric deltas, for which the Rice code is within 0.1 bit of the best. */
  private int gapBits(int count) {
    double meanGapBits = fingerprintBits - StrictMath.log(count + 1) / StrictMath.log(2);
    return (int) Math.max(0, meanGapBits - 0.05);
  }

  private static void writeRice(long gap, int bits, BitWriter out) {
    for (long high = gap >>> bits; high > 0; high--) {
      out.write(false);
    }
    out.write(true);
    out.write(gap, bits);
  }

  private static long readRice(int bits, BitReader in) {
    long high = 0;
    while (!in.readBit()) {
      high++;
    }
    return high << bits | in.read(bits);
  }
}
