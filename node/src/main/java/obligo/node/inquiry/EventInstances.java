package obligo.node.inquiry;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import obligo.engine.explain.Search;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.storage.LogPartition;
import obligo.storage.OpenRules;
import org.jspecify.annotations.Nullable;

/**
 * What has become of one event's instances. The partition knows which are open, and its index finds
 * those that failed. So one that is neither is met, however long a search for that would take.
 */
public final class EventInstances {
  private final LogPartition log;
  private final int node;
  private final Search.Hit hit;
  private final Event event;
  private final long epoch;

  /** By their numbers in the log, the rules that it is taken to have triggered. */
  private final Map<Integer, Rule> expected = new TreeMap<>();

  /** Those, and the rules that it would have triggered at another time. */
  private final Map<Integer, Rule> possible = new TreeMap<>();

  public EventInstances(
      LogPartition log, EpochOffset offset, int node, Search.Hit hit, Event event) {
    this.log = log;
    this.node = node;
    this.hit = hit;
    this.event = event;
    epoch = Math.max(0, offset.internal(hit.epoch()));
    // Only its journal says whether it came late. Earlier releases let the saving epoch's rules in.
    if (hit.hasItsTime()) {
      addTriggered(epoch - hit.mostDelay(), epoch - hit.leastDelay(), expected);
      addTriggered(epoch, epoch, possible);
    } else {
      addTriggered(epoch, epoch, expected);
      addTriggered(0, epoch, possible);
    }
    possible.putAll(expected);
  }

  private void addTriggered(long from, long to, Map<Integer, Rule> found) {
    Rulebook book = log.rulebook();
    List<String> names = book.inForceAt(epoch).ruleNames();
    long last = Math.clamp(to, 0, epoch);
    int first = book.inForceAt(Math.clamp(from, 0, last)).number();
    for (Rulebook.Version version :
        book.versions().subList(first - 1, book.inForceAt(last).number())) {
      List<Rule> rules = version.ruleSet().rules();
      for (int number = 0; number < rules.size(); number++) {
        Rule rule = rules.get(number);
        if (version.starts().of(number) <= last && Search.hitTriggers(event, node, rule)) {
          found.put(names.indexOf(rule.name()), rule);
        }
      }
    }
  }

  /** Asks what is open. The log is to be searched afterwards, so that no verdict falls between. */
  public OpenRules open() {
    return log.openRules(node, epoch, hit.index());
  }

  public List<Findings.Instance> find(OpenRules open, BooleanSupplier mayGoOn) {
    Set<Integer> sought = new HashSet<>(possible.keySet());
    sought.removeAll(open.rules());
    var search = new LogSearch(log, node, hit.epoch(), hit.index(), mayGoOn);
    Map<Integer, LogSearch.Entry> logged =
        open.declared() == OpenRules.Declared.NONE ? Map.of() : search.find(sought);
    List<Findings.Instance> all = new ArrayList<>();
    possible.forEach(
        (number, rule) -> {
          LogSearch.Entry entry = logged.get(number);
          Findings.Instance instance =
              entry != null
                  ? Findings.Instance.of(rule.name(), entry)
                  : open.rules().contains(number)
                      ? Findings.Instance.open(rule.name())
                      : expected.containsKey(number) ? notFound(rule, open, search) : null;
          if (instance != null) {
            all.add(instance);
          }
        });
    return all;
  }

  /** Null if the event had no such instance after all. */
  private Findings.@Nullable Instance notFound(Rule rule, OpenRules open, LogSearch search) {
    boolean keepsAll = log.keepsAllOf(node, epoch);
    boolean isOver = open.declared() == OpenRules.Declared.ALL;
    if (isOver && keepsAll && search.hasFinished()) {
      return null;
    } else if (Search.needsWholeTexts(event, rule)) {
      return Findings.Instance.perhapsNone(rule.name());
    } else if (open.declared() == OpenRules.Declared.NONE || (keepsAll && search.hasFinished())) {
      return Findings.Instance.open(rule.name());
    } else if (isOver && keepsAll && search.hasAllFailures() && surelyExists()) {
      return Findings.Instance.of(rule.name(), new LogSearch.Entry(Verdict.MET, null));
    }
    return Findings.Instance.unknown(
        rule.name(),
        !search.hasFinished()
            ? "the search of the log ran out of time; try again, or explain"
            : (isOver ? "" : "it is open, or ")
                + "the log no longer keeps its verdict; try explain");
  }

  /** An event whose time is not known may have happened before the rule began. */
  private boolean surelyExists() {
    return hit.hasItsTime() || log.rulebook().inForceAt(epoch).number() == 1;
  }
}
