package obligo.verdicts;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/**
 * A whole docket as bytes, for a new monitor or a snapshot. Equal dockets give equal bytes, so a
 * transfer that one leader began can be finished by the next.
 *
 * <pre>
 * docket = next started count page...
 * page   = key count entry... (8 bytes for each 64 instances)...
 * entry  = index-step list-number [count rule-step...]     the rules, when the list is new
 * </pre>
 */
final class DocketImage {
  private DocketImage() {}

  @SuppressWarnings("UndefinedEquals") // The map is given a strategy that compares contents.
  static void write(Docket docket, ByteWriter out) {
    out.writeVarint(docket.next());
    out.writeBool(docket.started());
    out.writeVarint(docket.pages().size());
    Object2IntMap<int[]> lists = new Object2IntOpenCustomHashMap<>(IntArrays.HASH_STRATEGY);
    for (Page page : docket.pages()) {
      out.writeVarint(page.key() - Page.START);
      out.writeVarint(page.size());
      for (int entry = 0; entry < page.size(); entry++) {
        out.writeVarint(page.index(entry) - (entry == 0 ? -1 : page.index(entry - 1)));
        writeRules(page.rules(entry), lists, out);
      }
      for (int word = 0; word * 64 < page.instances(); word++) {
        out.writeLong(page.open[word]);
      }
    }
  }

  /** Fills a new docket. */
  static void read(ByteReader in, Docket docket) {
    long next = in.readAtMost(Epochs.FOREVER);
    boolean started = in.readBool();
    List<int[]> lists = new ArrayList<>();
    List<Page> pages = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      pages.add(readPage(in, in.readAtMost(next) + Page.START, lists, docket));
    }
    docket.adopt(next, started, pages);
  }

  private static Page readPage(ByteReader in, long key, List<int[]> lists, Docket docket) {
    int ruleCount = docket.triggersAt(key).edition().ruleSet().rules().size();
    var builder = new Page.Builder();
    int index = -1;
    for (int left = in.readCount(); left > 0; left--) {
      index += (int) in.readAtMost(Integer.MAX_VALUE - (long) index);
      int[] rules = readRules(in, lists);
      if (rules.length == 0 || rules[rules.length - 1] >= ruleCount) {
        throw in.bad("an entry has a rule that its edition lacks");
      }
      builder.add(index, rules);
    }
    Page page = builder.build(key);
    for (int word = 0; word * 64 < page.instances(); word++) {
      page.open[word] &= in.readLong();
    }
    for (int entry = 0; entry < page.size(); entry++) {
      page.retireIfClosed(entry);
    }
    return page;
  }

  private static void writeRules(int[] rules, Object2IntMap<int[]> lists, ByteWriter out) {
    int known = lists.size();
    int number = lists.computeIfAbsent(rules, _ -> known);
    out.writeVarint(number);
    if (number == known) {
      out.writeVarint(rules.length);
      for (int slot = 0; slot < rules.length; slot++) {
        out.writeVarint(rules[slot] - (slot == 0 ? 0 : rules[slot - 1]));
      }
    }
  }

  private static int[] readRules(ByteReader in, List<int[]> lists) {
    int number = in.readBelow(lists.size() + 1);
    if (number == lists.size()) {
      int[] rules = new int[in.readCount()];
      int rule = 0;
      for (int slot = 0; slot < rules.length; slot++) {
        rule += in.readBelow(Integer.MAX_VALUE - rule);
        rules[slot] = rule;
      }
      lists.add(rules);
    }
    return lists.get(number);
  }
}
