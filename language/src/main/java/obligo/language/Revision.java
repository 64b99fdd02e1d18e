package obligo.language;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import obligo.formats.ByteReader;
import obligo.formats.Sha256;
import obligo.formats.TopologyJson;
import obligo.language.compiler.Compilation;
import obligo.language.compiler.Declarations;
import obligo.model.Topology;

/**
 * A rule set as it travels and is logged: what it changes in the one before. Rules that are kept
 * are neither sent nor compiled again, and the two rule sets share them.
 *
 * @param digest of the outcome
 * @param topology as JSON, or empty if it is the same
 * @param runs which give all the declarations, and the rules in their order
 * @param abandoned see {@link Rulebook.Version#abandoned}
 */
record Revision(
    long digest,
    String topology,
    List<File> files,
    List<Run> runs,
    List<String> abandoned,
    LookBacks lookBacks,
    Circumstances circumstances,
    ChangeDetails details) {
  record File(String name, TextPatch patch) {}

  sealed interface Run {}

  /** Consecutive rules of the rule set before. */
  record Kept(int first, int count) implements Run {}

  /** Whole declarations between two offsets of a new file, which make so many rules. */
  record Written(int file, int from, int to, int count) implements Run {}

  Revision with(LookBacks other) {
    return new Revision(digest, topology, files, runs, abandoned, other, circumstances, details);
  }

  Revision with(Circumstances other) {
    return new Revision(digest, topology, files, runs, abandoned, lookBacks, other, details);
  }

  Revision with(ChangeDetails other) {
    return new Revision(digest, topology, files, runs, abandoned, lookBacks, circumstances, other);
  }

  RuleSet applyTo(RuleSet base) {
    String original = textOf(base);
    List<RuleFile> sources =
        files.stream().map(file -> new RuleFile(file.name, file.patch.applyTo(original))).toList();
    Topology nodes = topology.isEmpty() ? base.topology() : TopologyJson.fromStored(topology);
    RuleSet written = new Compilation(Declarations.after(base, nodes)).compile(written(sources));
    Iterator<Rule> fresh = written.rules().iterator();
    List<Rule> rules = new ArrayList<>();
    for (Run run : runs) {
      switch (run) {
        case Kept(int first, int count) -> rules.addAll(base.rules().subList(first, first + count));
        case Written(_, _, _, int count) -> {
          for (int i = 0; i < count; i++) {
            rules.add(fresh.next());
          }
        }
      }
    }
    var next =
        new RuleSet(
            nodes,
            written.epochMillis(),
            written.schema(),
            written.states(),
            List.copyOf(rules),
            sources);
    if (digestOf(next) != digest) {
      throw new IllegalStateException("A change of the rules was made from other rules than these");
    }
    return next;
  }

  private List<RuleFile> written(List<RuleFile> sources) {
    List<RuleFile> passages = new ArrayList<>();
    for (Run run : runs) {
      if (run instanceof Written(int file, int from, int to, _)) {
        RuleFile source = sources.get(file);
        passages.add(new RuleFile(source.name(), source.text().substring(from, to)));
      }
    }
    return passages;
  }

  /** What patches refer to. Processes agree on this, even if they name the files differently. */
  static String textOf(RuleSet rules) {
    return rules.sources().stream().map(RuleFile::text).collect(Collectors.joining("\n"));
  }

  static long digestOf(RuleSet rules) {
    MessageDigest sha = Sha256.begin();
    sha.update(TopologyJson.toStored(rules.topology()).getBytes(UTF_8));
    rules.schema().types().forEach(type -> sha.update((type.name() + " ").getBytes(UTF_8)));
    rules.states().forEach(state -> sha.update((state.name() + " ").getBytes(UTF_8)));
    rules.sources().forEach(source -> sha.update(source.text().getBytes(UTF_8)));
    return new ByteReader(sha.digest()).readLong();
  }
}
