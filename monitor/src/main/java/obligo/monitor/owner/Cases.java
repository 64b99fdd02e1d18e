package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.Prefetch;
import obligo.monitor.logic.Term;
import obligo.monitor.plan.Keys;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Question;
import obligo.monitor.plan.Questions;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;

/** The cases that are in memory: opens them, progresses those that are woken, and closes them. */
final class Cases {
  /** Events of one epoch that ask a node the very same thing share the obligation. */
  private record Alike(
      Source source, Question question, long anchor, long resume, List<Literal> values) {}

  private final int self;
  private final Plans plans;
  private final IntFunction<Source> sources;
  private final StandIns standIns;
  private final Examiner examiner;
  private final WorkScheduler scheduler;
  private final Long2ObjectSortedMap<Case.Sheet> sheets = new Long2ObjectRBTreeMap<>();
  private final BitSet nodesAsked = new BitSet();
  private final List<Case> woken = new ArrayList<>();
  private final Map<Alike, Obligation> justAsked = new HashMap<>();

  /**
   * Obligations with news for many readers, and the epoch of that news. One event of a hot key can
   * concern every open case, so only some of their readers are woken in a step.
   */
  private final Map<Obligation, Long> widelyShared = new LinkedHashMap<>();

  private long mayWake = Long.MAX_VALUE;
  private Questions questions;
  private int size;
  private long bytes;

  Cases(
      int self,
      Plans plans,
      Docket docket,
      IntFunction<Source> sources,
      StandIns standIns,
      long stride,
      WorkScheduler scheduler) {
    this.scheduler = scheduler;
    this.standIns = standIns;
    this.examiner = new Examiner(plans, docket, stride, scheduler);
    this.self = self;
    this.plans = plans;
    this.sources =
        node -> {
          nodesAsked.set(node);
          return sources.apply(node);
        };
    this.questions = new Questions(plans, plans.version(plans.latestVersion()));
  }

  int size() {
    return size;
  }

  /** An estimate of what they take of the heap. */
  long bytes() {
    return bytes;
  }

  /** See {@link Examiner#work}. */
  long work() {
    return examiner.work();
  }

  /** Gives a step's work to the instances that have had to wait for it. */
  void progressQueued() {
    scheduler.serve(
        instance -> {
          long work = examiner.progress(instance);
          Case open = instance.open();
          if (!open.isClosed() && !open.sheet.page.isOpen(open.entry)) {
            close(open);
          }
          return work;
        });
  }

  /** Whether any instance has waited, since the last call, because of what its rule costs. */
  boolean areBehind() {
    return scheduler.takeAnyQueued() || !areAllWoken() || haveCostlyBacklog();
  }

  boolean haveCostlyBacklog() {
    return nodesAsked.stream().anyMatch(node -> sources.apply(node).hasCostlyBacklog());
  }

  /** The rules that are late because of their cost, each with how many instances are held up. */
  Map<String, Long> costly() {
    Map<String, Long> byName = new TreeMap<>();
    scheduler
        .costly()
        .filter(account -> account.waiting() > 0 || !account.isAbandoned())
        .forEach(account -> byName.merge(nameOf(account), (long) account.waiting(), Long::sum));
    costlyQuestions()
        .flatMap(obligations -> obligations.flatMap(this::accountsReading))
        .forEach(account -> byName.merge(nameOf(account), 1L, Long::sum));
    return byName;
  }

  /** Gives up the costly rules that have been changed or removed. True if there were new ones. */
  boolean abandonCostly() {
    // One obligation of each question is enough: those of other rules come first in their turn.
    costlyQuestions()
        .flatMap(obligations -> obligations.limit(1).flatMap(this::accountsReading))
        .forEach(scheduler::noteCostly);
    List<WorkScheduler.Account> gone =
        scheduler
            .costly()
            .filter(
                account ->
                    !account.isAbandoned()
                        && plans.areReady()
                        && plans.lastEpochOf(account.plan, account.rule) < FOREVER)
            .toList();
    gone.forEach(examiner::abandon);
    return !gone.isEmpty();
  }

  boolean awaitAMarkBefore(long epoch) {
    return nodesAsked.stream().anyMatch(node -> sources.apply(node).firstDue() < epoch);
  }

  boolean holds(Page page, int entry) {
    Case.Sheet sheet = sheets.get(page.epoch());
    return sheet != null && sheet.cases[entry] != null;
  }

  Case.Sheet sheetOf(Page page) {
    Plan plan = plans.inForceAt(page.epoch());
    return sheets.computeIfAbsent(
        page.epoch(),
        _ -> new Case.Sheet(page, plan, examiner.glancesFor(plan), woken, widelyShared));
  }

  /** Starts on an entry's open instances from the beginning. */
  void open(Case.Sheet sheet, int entry, Event trigger) {
    open(sheet, entry, trigger, null, 0);
  }

  /** Takes up residuals that read nothing before {@code resume}. */
  Case open(
      Case.Sheet sheet,
      int entry,
      Event trigger,
      @Nullable Term @Nullable [] residuals,
      long resume) {
    if (questions.plan().version().number() != sheet.plan.version().number()) {
      questions = new Questions(plans, sheet.plan);
    }
    int[] rules = sheet.page.entries().rules();
    int first = sheet.page.entries().firstRule()[entry];
    for (int from = 0; from < sheet.page.slots(entry); from += Long.SIZE) {
      questions.add(rules, first + from, sheet.page.openSlots(entry, from));
    }
    Question[] asked = questions.take();
    Case opened = new Case(sheet, entry, trigger, residuals, asked.length);
    for (int i = 0; i < asked.length; i++) {
      opened.obligations[i] = ask(asked[i], opened, resume);
    }
    sheet.cases[entry] = opened;
    sheet.live++;
    size++;
    bytes += opened.weigh();
    scheduler.grantForNewCase();
    opened.wake(opened.anchor());
    return opened;
  }

  /** Asks anew whatever was left with stand-ins that are gone. */
  void replaceDissolved(Shelf shelf) {
    if (standIns.takeDissolved()) {
      visitBefore(
          FOREVER,
          each -> {
            replaceDissolved(each, shelf);
            return true;
          });
    }
  }

  /** Says how many readers of widely shared obligations may be woken until the next call. */
  void beginStep(long readers) {
    mayWake = readers;
  }

  boolean areAllWoken() {
    return widelyShared.isEmpty();
  }

  /**
   * Ends the instances of abandoned rules in an entry that is not in memory, with nothing asked.
   */
  void endAbandoned(Page page, int entry, Event trigger) {
    examiner.endAbandoned(page, entry, trigger);
  }

  /** Progresses every case that has been woken. Returns how many there were. */
  int progressWoken() {
    while (mayWake > 0 && !widelyShared.isEmpty()) {
      Obligation next = widelyShared.keySet().iterator().next();
      mayWake -= next.readerCount();
      next.wakeReaders(Objects.requireNonNull(widelyShared.remove(next)));
    }
    justAsked.clear();
    int count = woken.size();
    if (count > 0) {
      woken.getFirst().sheet.glances.prefetch(count);
    }
    for (int i = 0; i < count; i++) {
      if (i % Prefetch.BUNCH == 0) {
        prefetch(i, Math.min(count, i + Prefetch.BUNCH));
      }
      Case each = woken.get(i);
      if (!each.isClosed() && !examiner.progress(each, each.takeNews())) {
        close(each);
      }
    }
    woken.clear();
    return count;
  }

  /** The earliest epoch that the verdicts since the last call were decidable at. */
  long takeEarliestNews() {
    return examiner.takeEarliestNews();
  }

  void close(Case done) {
    done.close();
    done.sheet.cases[done.entry] = null;
    size--;
    bytes -= done.bytes();
    if (--done.sheet.live == 0) {
      sheets.remove(done.anchor());
    }
  }

  /**
   * Visits the cases before an epoch, oldest first, until the visitor returns false. It may close
   * them.
   */
  void visitBefore(long epoch, Predicate<Case> visitor) {
    visit(Long.MIN_VALUE, epoch, visitor);
  }

  void visit(long from, long before, Predicate<Case> visitor) {
    for (long epoch = from; !sheets.subMap(epoch, before).isEmpty(); ) {
      Case.Sheet sheet = sheets.get(sheets.subMap(epoch, before).firstLongKey());
      epoch = sheet.page.epoch() + 1;
      for (Case each : sheet.cases) {
        if (each != null && !visitor.test(each)) {
          return;
        }
      }
    }
  }

  private Stream<Stream<Obligation>> costlyQuestions() {
    return nodesAsked.stream().mapToObj(sources).flatMap(Source::costly);
  }

  private Stream<WorkScheduler.Account> accountsReading(Obligation obligation) {
    return obligation
        .readers()
        .map(Case.class::cast)
        .flatMap(
            open ->
                open.slotsReading(obligation.question().strand())
                    .mapToObj(slot -> scheduler.account(open.sheet.plan, open.ruleNumber(slot))));
  }

  private static String nameOf(WorkScheduler.Account account) {
    return account.plan.written(account.rule).name();
  }

  private void prefetch(int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      Case each = woken.get(i);
      sum += each.isClosed() ? 0 : each.obligations.length + each.slots();
    }
    for (int i = from; i < to; i++) {
      Case each = woken.get(i);
      sum += each.isClosed() ? 0 : each.sheet.page.prefetch(each.entry);
    }
    for (int i = from; i < to; i++) {
      Case each = woken.get(i);
      sum += each.strands() == 0 ? 0 : each.obligations[0][0].sightings().size();
    }
    Prefetch.keep(sum);
  }

  /** To ask whole groups about all that is open, at once, could stop this monitor for seconds. */
  private void replaceDissolved(Case open, Shelf shelf) {
    for (int i = 0; i < open.strands(); i++) {
      Obligation orphan = open.obligations[i][0];
      if (orphan.source().isDissolved() && !orphan.isReleased()) {
        if (orphan.source().isGroup()
            && !open.checkpointed
            && !isFreshAndMixed(open, orphan)
            && standIn(orphan.question(), open, open.firstRead()) == null) {
          shelf.put(open, orphan);
          close(open);
          return;
        }
        for (Obligation each : open.obligations[i]) {
          if (!each.isReleased()) {
            each.release();
          }
        }
        open.obligations[i] = ask(orphan.question(), open, open.firstRead());
        open.wake(open.anchor());
      }
    }
  }

  /** Such a case stays in memory, since its other instances can still be on time. */
  private boolean isFreshAndMixed(Case open, Obligation orphan) {
    return open.anchor() >= sheets.lastLongKey() - Waits.LATE_EPOCHS
        && !open.allRead(orphan.question().strand());
  }

  private Obligation[] ask(Question question, Case asking, long resume) {
    return switch (question.strand().place()) {
      case Place.Here() -> new Obligation[] {ask(sources.apply(self), question, asking, resume)};
      case Place.Addressed(Field field) -> {
        int node = (int) asking.trigger.words()[field.slot()];
        Source standIn = node == self ? null : standIn(question, asking, resume);
        Source source = standIn == null ? sources.apply(node) : standIn;
        yield new Obligation[] {ask(source, question, asking, resume)};
      }
      case Place.Named named -> askGroup(named.members(), question, asking, resume);
    };
  }

  /** A stand-in comes first, where {@link #replaceDissolved} looks for it. */
  private Obligation[] askGroup(List<Integer> group, Question question, Case asking, long resume) {
    Source standIn = standIn(question, asking, resume);
    List<Integer> members = standIn == null ? group : standIn.leftOut();
    Obligation[] asked = new Obligation[members.size() + (standIn == null ? 0 : 1)];
    int count = 0;
    if (standIn != null) {
      asked[count++] = ask(standIn, question, asking, resume);
    }
    for (int member : members) {
      asked[count++] = ask(sources.apply(member), question, asking, resume);
    }
    return asked;
  }

  private @Nullable Source standIn(Question question, Case asking, long resume) {
    long first = Math.max(resume, asking.anchor() + question.first());
    return standIns.standIn(question, asking.trigger, first);
  }

  private Obligation ask(Source source, Question question, Case asking, long resume) {
    Alike alike = null;
    boolean worthSharing =
        source.node() != self || question.strand().key().isEmpty() || question.takesManySightings();
    if (worthSharing && question.keysRepeat()) {
      List<Literal> values = new ArrayList<>();
      question.strand().key().forEach(field -> values.add(Keys.valueOf(asking.trigger, field)));
      question.parameters().forEach(field -> values.add(Keys.valueOf(asking.trigger, field)));
      alike = new Alike(source, question, asking.anchor(), resume, values);
      Obligation asked = justAsked.get(alike);
      // Its only case may have gone to the shelf since, for want of a stand-in for another strand.
      if (asked != null && !asked.isReleased()) {
        asked.share(asking);
        return asked;
      }
    }

    Obligation obligation =
        new Obligation(source, question, asking.anchor(), resume, asking.trigger, asking);
    source.ask(obligation);
    if (alike != null) {
      justAsked.put(alike, obligation);
    }
    return obligation;
  }
}
