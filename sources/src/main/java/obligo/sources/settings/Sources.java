package obligo.sources.settings;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.formats.Json;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.EpochTimes;
import obligo.model.Topology;

/** What {@code sources.json} says. A node that it does not name takes batches. */
public record Sources(List<Source> all, List<Sink> sinks) {
  public static final String FILE = "sources.json";
  public static final Sources NONE = new Sources(List.of(), List.of());

  /** A folder's sources, if it has any. Complaints begin with the file's path. */
  public static Sources of(WorkloadFolder folder) {
    Optional<String> text = folder.sourcesJson();
    try {
      return text.map(json -> fromText(json, folder.ruleSet())).orElse(NONE);
    } catch (BadInput e) {
      throw new BadInput(folder.path().resolve(FILE) + ": " + e.getMessage(), e);
    }
  }

  /** The same for a folder that is applied to a cluster, whose file may name retired nodes. */
  public static Sources ofListedNodes(WorkloadFolder folder) {
    Topology topology = folder.topology();
    return read(
        folder.sourcesJson().orElseThrow(), folder.ruleSet(), at -> topology.members(at).isEmpty());
  }

  /** A retired node keeps its last source, so the text may name it or not. */
  public static Sources fromText(String text, RuleSet rules) {
    Topology topology = rules.topology();
    return read(
        text, rules, at -> topology.number(at).isPresent() && topology.members(at).isEmpty());
  }

  private static Sources read(String text, RuleSet rules, Predicate<String> isRetired) {
    Json document = Json.parse(text);
    SourceJson.requireOnly(document, List.of("sources", "sinks"));
    List<Sink> sinks = sinksIn(document);
    List<Source> all = new ArrayList<>();
    Set<Integer> served = new HashSet<>();
    for (Json member :
        sinks.isEmpty()
            ? document.get("sources").elements()
            : document.find("sources").map(Json::elements).orElse(List.of())) {
      if (member.find("at").map(Json::text).filter(isRetired).isPresent()) {
        continue;
      }
      all.add(new SourceJson(member, rules).read());
      if (all.getLast().times().epochMs() == 1) {
        throw member.bad("needs epochs longer than 1ms, since it numbers them from 1970");
      }
      for (int node : all.getLast().nodes()) {
        if (!served.add(node)) {
          throw member.bad(
              "is a second source for %s; a node has one"
                  .formatted(rules.topology().nodes().get(node)));
        }
      }
    }
    return new Sources(List.copyOf(all), sinks);
  }

  private static List<Sink> sinksIn(Json document) {
    List<Sink> sinks = new ArrayList<>();
    Set<String> topics = new HashSet<>();
    for (Json member : document.find("sinks").map(Json::elements).orElse(List.of())) {
      sinks.add(Sink.read(member));
      if (!topics.add(sinks.getLast().topic().name())) {
        throw member.bad("is a second sink for its topic; a topic has one");
      }
    }
    return List.copyOf(sinks);
  }

  /** Those that are read or written. */
  public List<Topic> topics() {
    return Stream.concat(
            all.stream().flatMap(it -> Stream.ofNullable(it.kafka())).map(Source.Kafka::topic),
            sinks.stream().map(Sink::topic))
        .toList();
  }

  /** The files of Kafka's settings in a folder, each of which has been checked. */
  public List<Path> settingsFilesIn(Path folder) {
    topics().forEach(topic -> topic.settingsIn(folder));
    return topics().stream().map(Topic::properties).distinct().map(folder::resolve).toList();
  }

  /** The epochs of a deployment with sources count from 1970. */
  public static EpochTimes timesOf(RuleSet rules) {
    return new EpochTimes(0, rules.epochMillis());
  }

  /** Empty if there are no sources. */
  public Optional<EpochTimes> timetable() {
    return all.stream().map(Source::times).findAny();
  }

  /** For a command that knows only batches. */
  public static void requireNone(WorkloadFolder folder, String command) {
    if (!of(folder).isEmpty()) {
      throw new BadInput(
          "%s takes only traces of batches, and %s has sources; use backtest, or post the records to a cluster"
              .formatted(command, folder.path()));
    }
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  public Optional<Source> at(int node) {
    return all.stream().filter(source -> source.nodes().contains(node)).findAny();
  }

  /** The same source, whose records may also name any node that reads its topic, or once did. */
  public Source withFellowReaders(Source source) {
    if (!source.isOfATopic()) {
      return source;
    }
    Topic topic = source.requireKafka().topic();
    return source.servingAlso(
        all.stream()
            .filter(it -> it.isOfATopic() && it.requireKafka().topic().equals(topic))
            .flatMap(it -> it.nodes().stream())
            .toList());
  }

  /** The nodes that read a topic, in ascending order. */
  public List<Integer> nodesWithTopics() {
    return nodes().stream().filter(node -> at(node).orElseThrow().isOfATopic()).toList();
  }

  /** The nodes that have a source, in ascending order. */
  public List<Integer> nodes() {
    return all.stream().flatMap(source -> source.nodes().stream()).sorted().distinct().toList();
  }
}
