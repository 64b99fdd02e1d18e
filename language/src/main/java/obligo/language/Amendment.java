package obligo.language;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.formats.TopologyJson;
import obligo.language.compiler.Compilation;
import obligo.language.compiler.Declarations;
import obligo.language.compiler.ThousandsSeparators;
import obligo.model.BadInput;
import obligo.model.Topology;

/**
 * A change from one rule set to the next, which a running cluster can make.
 *
 * @param next as every process will have it: events and states keep the numbers that they had
 * @param bytes what travels, and is logged
 */
@SuppressWarnings("ArrayRecordComponent")
public record Amendment(RuleSet next, Difference difference, byte[] bytes) {
  private record Known(byte[] bytes, WeakReference<CompiledVersion> ruleSet) {}

  /** The replicas and monitors of a process share one compilation, and the memory that it takes. */
  private static final List<Known> KNOWN = new ArrayList<>();

  /** A change under which all open instances finish. */
  public static Amendment of(RuleSet base, List<RuleFile> sources, Topology topology) {
    return of(base, sources, topology, List.of());
  }

  /**
   * Compiles all of the new rules, of any forms, and finds what they have in common with the old.
   *
   * @param abandoned see {@link Rulebook.Version#abandoned}
   * @throws BadInput if they are wrong, or a running cluster cannot go over to them
   */
  public static Amendment of(
      RuleSet base, List<RuleFile> sources, Topology topology, List<String> abandoned) {
    var compilation = new Compilation(Declarations.after(base, topology));
    RuleSet next = compilation.compile(sources);
    sources.forEach(ThousandsSeparators::refuse);
    Difference difference = Difference.between(base, next).abandoning(abandoned);
    var original = new TextPatch.Original(Revision.textOf(base));
    String groups = TopologyJson.toStored(topology);
    var revision =
        new Revision(
            Revision.digestOf(next),
            groups.equals(TopologyJson.toStored(base.topology())) ? "" : groups,
            sources.stream()
                .map(file -> new Revision.File(file.name(), original.patchTo(file.text())))
                .toList(),
            runs(base.rules(), compilation.passages()),
            difference.abandoned(),
            LookBacks.NONE,
            Circumstances.NONE,
            ChangeDetails.NONE);
    byte[] bytes = RevisionCodec.write(revision);
    // Once these bytes are in the log, nothing can refuse them any more.
    RuleSet received = RevisionCodec.read(bytes).applyTo(base);
    if (!received.rules().equals(next.rules())) {
      throw new IllegalStateException("A change would give other rules than were compiled");
    }
    return new Amendment(received, difference, bytes);
  }

  public Amendment madeIn(Circumstances circumstances) {
    return new Amendment(
        next, difference, RevisionCodec.write(RevisionCodec.read(bytes).with(circumstances)));
  }

  public Amendment with(ChangeDetails details) {
    return new Amendment(
        next, difference, RevisionCodec.write(RevisionCodec.read(bytes).with(details)));
  }

  public ChangeDetails details() {
    return RevisionCodec.read(bytes).details();
  }

  /** Whether two changes' bytes differ in nothing but their {@link Circumstances} and times. */
  public static boolean askForTheSame(byte[] one, byte[] other) {
    return Arrays.equals(asAskedFor(one), asAskedFor(other));
  }

  private static byte[] asAskedFor(byte[] change) {
    Revision revision = RevisionCodec.read(change);
    return RevisionCodec.write(
        revision.with(Circumstances.NONE).with(revision.details().madeAt(0)));
  }

  /** Its bytes with the look-backs that a planner has found, without which no rule waits. */
  public byte[] bytesWith(LookBacks lookBacks) {
    return RevisionCodec.write(RevisionCodec.read(bytes).with(lookBacks));
  }

  /**
   * The rule set that a change, read from these bytes, makes of its base. This is quick: it
   * compiles nothing yet.
   */
  static CompiledVersion outcomeOf(Revision revision, byte[] bytes, CompiledVersion base) {
    synchronized (KNOWN) {
      KNOWN.removeIf(known -> known.ruleSet.refersTo(null));
      for (Known known : KNOWN) {
        CompiledVersion shared = known.ruleSet.get();
        if (shared != null && Arrays.equals(known.bytes, bytes)) {
          return shared;
        }
      }
      var ruleSet = new CompiledVersion(base, revision);
      KNOWN.add(new Known(bytes.clone(), new WeakReference<>(ruleSet)));
      return ruleSet;
    }
  }

  private static List<Revision.Run> runs(List<Rule> old, List<Compilation.Passage> passages) {
    Map<String, Integer> numbers = new HashMap<>();
    old.forEach(rule -> numbers.put(rule.name(), numbers.size()));
    List<Revision.Run> runs = new ArrayList<>();
    for (Compilation.Passage passage : passages) {
      int count = passage.rules().size();
      Integer first = count == 0 ? null : numbers.get(passage.rules().getFirst().name());
      boolean kept =
          first != null
              && first + count <= old.size()
              && old.subList(first, first + count).equals(passage.rules());
      append(
          runs,
          first != null && kept
              ? new Revision.Kept(first, count)
              : new Revision.Written(passage.file(), passage.from(), passage.to(), count));
    }
    return runs;
  }

  private static void append(List<Revision.Run> runs, Revision.Run next) {
    Revision.Run last = runs.isEmpty() ? null : runs.getLast();
    int at = runs.size() - 1;
    if (last instanceof Revision.Kept(int first, int count)
        && next instanceof Revision.Kept more
        && more.first() == first + count) {
      runs.set(at, new Revision.Kept(first, count + more.count()));
    } else if (last instanceof Revision.Written(int file, int from, _, int count)
        && next instanceof Revision.Written more
        && more.file() == file) {
      runs.set(at, new Revision.Written(file, from, more.to(), count + more.count()));
    } else {
      runs.add(next);
    }
  }
}
