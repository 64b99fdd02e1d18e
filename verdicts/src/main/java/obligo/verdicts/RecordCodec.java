package obligo.verdicts;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Evidence;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/** Reports as plain varints: each entry with its rules, and each verdict by its place. */
final class RecordCodec {
  private final Docket docket;

  RecordCodec(Docket docket) {
    this.docket = docket;
  }

  byte[] encode(Report report) {
    var out = new ByteWriter();
    out.writeVarint(report.next());
    out.writeVarint(docket.triggersAt(report.next() - 1).edition().version());
    out.writeBool(report.started());
    out.writeVarint(report.declared().size());
    for (Report.Declaration declaration : report.declared()) {
      Page page = declaration.page();
      out.writeVarint(report.next() - page.key());
      out.writeVarint(page.size());
      for (int entry = 0; entry < page.size(); entry++) {
        out.writeVarint(page.index(entry) - (entry == 0 ? -1 : page.index(entry - 1)));
        int[] rules = page.rules(entry);
        out.writeVarint(rules.length);
        for (int slot = 0; slot < rules.length; slot++) {
          out.writeVarint(rules[slot] - (slot == 0 ? 0 : rules[slot - 1] + 1));
        }
      }
    }
    out.writeVarint(report.decided().size());
    for (Decisions decisions : report.decided()) {
      out.writeVarint(report.next() - decisions.page.key());
      write(decisions, out);
    }
    byte[] checkpoint = report.checkpoint();
    out.writeBool(checkpoint != null);
    if (checkpoint != null) {
      out.writeBytes(checkpoint);
    }
    return out.toByteArray();
  }

  Report decode(byte[] record) {
    var in = new ByteReader(record);
    long next = in.readAtMost(Epochs.FOREVER);
    if (in.readInt() != docket.triggersAt(next - 1).edition().version()) {
      throw in.bad("it was declared under another edition of the rules");
    }
    boolean started = in.readBool();
    List<Report.Declaration> declared = new ArrayList<>();
    Map<Long, Page> fresh = new HashMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      Page page = readPage(in, next - in.readAtMost(next + 1));
      declared.add(new Report.Declaration(page, IntList.of()));
      fresh.put(page.key(), page);
    }
    List<Decisions> decided = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      long key = next - in.readAtMost(next + 1);
      Page page = fresh.containsKey(key) ? fresh.get(key) : docket.page(key);
      if (page == null) {
        throw in.bad("it decides a page that is not open");
      }
      decided.add(readDecisions(in, page));
    }
    byte[] checkpoint = in.readBool() ? in.readBytes() : null;
    in.expectEnd();
    return new Report(next, started, declared, decided, checkpoint);
  }

  void save(ByteWriter out) {}

  void load(ByteReader in) {}

  private Page readPage(ByteReader in, long key) {
    int ruleCount = docket.triggersAt(key).edition().ruleSet().rules().size();
    var builder = new Page.Builder();
    int index = -1;
    for (int left = in.readCount(); left > 0; left--) {
      index += in.readInt();
      int[] rules = new int[in.readCount()];
      for (int slot = 0; slot < rules.length; slot++) {
        int least = slot == 0 ? 0 : rules[slot - 1] + 1;
        rules[slot] = least + in.readBelow(ruleCount - least);
      }
      builder.add(index, rules);
    }
    return builder.build(key);
  }

  private static void write(Decisions decisions, ByteWriter out) {
    Page page = decisions.page;
    out.writeVarint(decisions.touched.cardinality());
    int last = 0;
    for (int entry : decisions.touched.stream().toArray()) {
      out.writeVarint(entry - last);
      last = entry;
      int end = page.firstInstance(entry + 1);
      for (int from = page.firstInstance(entry); from < end; from += 64) {
        out.writeVarint(Bits.read(decisions.decided, from, end));
      }
    }
    out.writeVarint(decisions.failures.size());
    for (Decisions.Failure failure : decisions.failures) {
      out.writeVarint(failure.instance());
      out.writeBool(failure.verdict() == Verdict.BROKEN);
      write(failure.evidence(), out);
    }
  }

  private Decisions readDecisions(ByteReader in, Page page) {
    var decisions = new Decisions(page);
    int entry = 0;
    for (int left = in.readCount(); left > 0; left--) {
      entry += in.readBelow(page.size() - entry);
      int end = page.firstInstance(entry + 1);
      for (int from = page.firstInstance(entry); from < end; from += 64) {
        long bits = in.readVarint() & -1L >>> (64 - Math.min(64, end - from));
        for (; bits != 0; bits &= bits - 1) {
          decisions.add(entry, from + Long.numberOfTrailingZeros(bits));
        }
      }
    }
    for (int left = in.readCount(); left > 0; left--) {
      int instance = in.readInt();
      Verdict verdict = in.readBool() ? Verdict.BROKEN : Verdict.UNDECIDED;
      decisions.failures.add(new Decisions.Failure(instance, verdict, readEvidence(in)));
    }
    return decisions;
  }

  private static void write(@Nullable Evidence evidence, ByteWriter out) {
    out.writeBool(evidence != null);
    if (evidence == null) {
      return;
    }
    out.writeText(evidence.reason());
    Event event = evidence.trigger() == null ? Event.UNDECLARED : evidence.trigger();
    out.writeVarint(event.type() + 1);
    for (long word : event.words()) {
      out.writeZigzag(word);
    }
    for (String text : event.texts()) {
      out.writeText(text);
    }
  }

  private @Nullable Evidence readEvidence(ByteReader in) {
    if (!in.readBool()) {
      return null;
    }
    String reason = in.readText();
    List<EventType> types = docket.rulebook().schema().types();
    int type = in.readBelow(types.size() + 1) - 1;
    if (type < 0) {
      return new Evidence(null, reason);
    }
    long[] words = new long[types.get(type).wordCount()];
    String[] texts = new String[types.get(type).textCount()];
    java.util.Arrays.setAll(words, _ -> in.readZigzag());
    java.util.Arrays.setAll(texts, _ -> in.readText());
    return new Evidence(new Event(type, words, texts), reason);
  }
}
