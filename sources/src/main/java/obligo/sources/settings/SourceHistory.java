package obligo.sources.settings;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import obligo.formats.Json;
import obligo.language.ChangedSources;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.WorkloadFolder;
import obligo.model.EventType;
import org.jspecify.annotations.Nullable;

/**
 * Each node's source under one rulebook: that of the cluster's own {@code sources.json}, unless a
 * version has changed it. It never changes, so any thread may read it.
 */
public final class SourceHistory {
  private final @Nullable SourceHistory first;
  private final Rulebook rulebook;
  private final String text;
  private final Map<Integer, SourceSettings> byNode;
  private final Sources sources;

  private SourceHistory(
      @Nullable SourceHistory first,
      Rulebook rulebook,
      String text,
      Map<Integer, SourceSettings> byNode,
      Sources sources) {
    this.first = first;
    this.rulebook = rulebook;
    this.text = text;
    this.byNode = byNode;
    this.sources = sources;
  }

  /** That of a cluster which began with this folder, whose rules are the book's only version. */
  public static SourceHistory of(WorkloadFolder folder, Rulebook rulebook) {
    Sources sources = Sources.of(folder);
    String text = folder.sourcesJson().orElse("");
    return new SourceHistory(null, rulebook, text, read(text, sources), sources);
  }

  /** What a text gives each node, as if a cluster began with it. */
  static Map<Integer, SourceSettings> read(String text, RuleSet rules) {
    return read(text, Sources.fromText(text, rules));
  }

  private static Map<Integer, SourceSettings> read(String text, Sources sources) {
    Map<Integer, SourceSettings> byNode = new TreeMap<>();
    if (!sources.isEmpty()) {
      Map<String, Source> byPlace = new HashMap<>();
      sources.all().forEach(source -> byPlace.put(source.at(), source));
      for (Json written : Json.parse(text).get("sources").elements()) {
        Source source = byPlace.get(written.get("at").text());
        if (source != null) {
          var settings = new SourceSettings(source, written, 1, 0, 0, 0, Map.of(), List.of());
          source.nodes().forEach(node -> byNode.put(node, settings));
        }
      }
    }
    return byNode;
  }

  /** The history of the same cluster under another book. It compiles each change of sources. */
  public SourceHistory under(Rulebook other) {
    if (!other.has(rulebook.version(), rulebook.id())) {
      return atBirth().under(other);
    } else if (other.version() == rulebook.version()) {
      return this;
    }
    Map<Integer, SourceSettings> next = new TreeMap<>(byNode);
    String newest = text;
    for (Rulebook.Version version : other.versions().subList(rulebook.version(), other.version())) {
      if (!version.details().sources().isEmpty()) {
        newest = version.details().sources().text();
        apply(version, next);
      }
    }
    // A changed source comes first, so that it is found before the file's source of its group.
    List<Source> all = new ArrayList<>();
    next.forEach(
        (node, its) -> {
          if (its.version() > 1) {
            all.add(
                its.source().narrowedTo(node, other.version(its.version()).summary().topology()));
          }
        });
    all.addAll(atBirth().sources.all());
    return new SourceHistory(
        atBirth(), other, newest, next, new Sources(List.copyOf(all), sources.sinks()));
  }

  private static void apply(Rulebook.Version version, Map<Integer, SourceSettings> byNode) {
    ChangedSources change = version.details().sources();
    read(change.text(), version.ruleSet())
        .forEach(
            (node, given) -> {
              if (change.nodes().contains(node)) {
                Optional<SourceSettings> old = Optional.ofNullable(byNode.get(node));
                byNode.put(
                    node,
                    new SourceSettings(
                        given
                            .source()
                            .servingAlso(old.map(it -> it.source().nodes()).orElse(List.of())),
                        given.written(),
                        version.number(),
                        version.id(),
                        change.gaps().contains(node)
                            ? version.id()
                            : old.map(SourceSettings::lastGapId).orElse(0L),
                        old.map(SourceSettings::addedAtMs).orElse(version.details().madeAtMs()),
                        old.map(it -> widenedBy(it, given.source(), version)).orElse(Map.of()),
                        old.map(it -> formerAfter(it, node, version)).orElse(List.of()),
                        old.map(SourceHistory::earlierTimingsAfter).orElse(Map.of())));
              }
            });
  }

  private static List<SourceSettings.Former> formerAfter(
      SourceSettings old, int node, Rulebook.Version version) {
    List<SourceSettings.Former> all = new ArrayList<>(old.former());
    if (old.source().isOfATopic()) {
      boolean leftAGap = version.details().sources().gaps().contains(node);
      all.add(new SourceSettings.Former(old.source(), version.details().madeAtMs(), leftAGap));
    }
    return List.copyOf(all);
  }

  private static Map<Integer, Source.Timing> earlierTimingsAfter(SourceSettings old) {
    Map<Integer, Source.Timing> all = new HashMap<>(old.earlierTimings());
    all.put(old.version(), old.source().timing());
    return Map.copyOf(all);
  }

  private static Map<String, Long> widenedBy(
      SourceSettings old, Source next, Rulebook.Version version) {
    Map<String, Long> versionIds = new HashMap<>(old.widenedBy());
    for (EventType type : version.ruleSet().schema().types()) {
      if (next.shape().mayFindMoreThan(old.source().shape(), type.name())) {
        versionIds.put(type.name(), version.id());
      }
    }
    return Map.copyOf(versionIds);
  }

  /** What the cluster's own file says. */
  public SourceHistory atBirth() {
    return first == null ? this : first;
  }

  public Rulebook rulebook() {
    return rulebook;
  }

  /** The last {@code sources.json} that changed anything, or empty if the cluster has none. */
  public String text() {
    return text;
  }

  public Sources sources() {
    return sources;
  }

  public Optional<SourceSettings> at(int node) {
    return Optional.ofNullable(byNode.get(node));
  }
}
