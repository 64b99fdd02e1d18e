package obligo.cli.operate;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.cli.Words;
import obligo.formats.Json;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ClusterStatus.Member;
import obligo.node.report.ClusterStatus.Node;
import obligo.node.report.MissingVerdicts;
import obligo.node.report.Trouble;
import obligo.node.report.Trouble.Cause;
import obligo.sources.SourceStatus;
import obligo.sources.batches.RecordCounts;
import obligo.sources.settings.Assumption;
import obligo.sources.settings.Durations;

/** A cluster's status on one screen, with the worst first. With {@code all}, nothing is cut. */
record StatusText(ClusterStatus status, boolean all) {
  private static final int NODES_TO_SHOW = 20;
  private static final int RULES_TO_SHOW = 3;
  private static final int NEEDS_TO_SHOW = 3;
  private static final int TROUBLES_OF_A_CAUSE = 5;

  String text() {
    var out = new StringBuilder();
    processes(out);
    partitions(out);
    nodes(out);
    sources(out);
    silentLedgers(out);
    clocks(out);
    costly(out);
    journals(out);
    stopped(out);
    troubles(out);
    if (status.settled()) {
      out.append("\nEvery instance so far has its verdict in the log.\n");
    }
    return out.toString();
  }

  private void processes(StringBuilder out) {
    List<Member> members = status.processes();
    long up = members.stream().filter(Member::up).count();
    out.append(up + " of " + members.size() + " processes are up\n");
    List<Member> down = members.stream().filter(it -> !it.up()).toList();
    if (all || down.size() <= TROUBLES_OF_A_CAUSE) {
      alike(out, members.stream().flatMap(StatusText::complaintsOf).toList());
      return;
    }
    Set<String> answering =
        members.stream().filter(Member::up).map(Member::machine).collect(toSet());
    List<String> silent =
        down.stream()
            .map(Member::machine)
            .filter(it -> !answering.contains(it))
            .distinct()
            .toList();
    if (!silent.isEmpty()) {
      out.append("  machines on which no process answers: " + named(silent) + "\n");
    }
    alike(
        out,
        members.stream()
            .filter(it -> answering.contains(it.machine()))
            .flatMap(StatusText::complaintsOf)
            .toList());
  }

  private static Stream<String> complaintsOf(Member member) {
    if (!member.up()) {
      return Stream.of(member.name() + " on " + member.machine() + " does not answer");
    }
    return member.replicas().entrySet().stream()
        .filter(it -> !it.getValue().equals("leading") && !it.getValue().equals("following"))
        .map(
            it ->
                "%s: its replica of %s is %s"
                    .formatted(member.name(), it.getKey(), inWords(it.getValue())));
  }

  private static String inWords(String phase) {
    return phase.equals("at_gate")
        ? "waiting to hear how far the other replicas are"
        : phase.replace('_', ' ');
  }

  /** The first few lines of one kind, and how many are left out. */
  private void alike(StringBuilder out, List<String> lines) {
    int shown = all ? lines.size() : Math.min(TROUBLES_OF_A_CAUSE, lines.size());
    lines.subList(0, shown).forEach(line -> out.append("  " + line + "\n"));
    if (shown < lines.size()) {
      out.append("  and " + (lines.size() - shown) + " more like that; see --all\n");
    }
  }

  private String named(List<String> names) {
    int shown = all ? names.size() : Math.min(NODES_TO_SHOW, names.size());
    return String.join(", ", names.subList(0, shown))
        + (shown < names.size() ? ", and " + (names.size() - shown) + " more" : "");
  }

  private void partitions(StringBuilder out) {
    var leaderless = status.partitions().stream().filter(each -> each.ledBy() == null).toList();
    int count = status.partitions().size();
    out.append((count - leaderless.size()) + " of " + count + " partitions of the log are led\n");
    alike(
        out,
        leaderless.stream().map(it -> "partition " + it.partition() + " has no leader").toList());
    alike(
        out,
        status.partitions().stream()
            .filter(it -> it.missingBefore() != null)
            .map(it -> MissingVerdicts.lineOf(it.partition(), requireNonNull(it.missingBefore())))
            .toList());
  }

  /** Monitors that have stopped for one reason are named together. */
  private void stopped(StringBuilder out) {
    Map<String, List<String>> byReason = new LinkedHashMap<>();
    status
        .stopped()
        .forEach((owner, why) -> byReason.computeIfAbsent(why, _ -> new ArrayList<>()).add(owner));
    paragraphs(
        out,
        byReason.entrySet().stream()
            .map(
                it ->
                    (it.getValue().size() == 1
                            ? "The monitor of %s needs attention: %s."
                            : "The monitors of %s need attention: %s.")
                        .formatted(named(it.getValue()), it.getKey()))
            .toList());
  }

  private void paragraphs(StringBuilder out, List<String> texts) {
    int shown = all ? texts.size() : Math.min(NEEDS_TO_SHOW, texts.size());
    texts.subList(0, shown).forEach(text -> out.append("\n" + text + "\n"));
    if (shown < texts.size()) {
      out.append("So it is with " + (texts.size() - shown) + " more; see --all\n");
    }
  }

  private void nodes(StringBuilder out) {
    List<Node> worstFirst =
        status.nodes().stream()
            .sorted(
                comparingLong(
                        (Node node) -> requireNonNullElse(node.behindEpochs(), Long.MAX_VALUE))
                    .thenComparingLong(StatusText::waiting)
                    .reversed())
            .toList();
    int width = worstFirst.stream().mapToInt(node -> node.name().length()).reduce(9, Math::max);
    String row = "%-" + width + "s  %-" + width + "s  %10s  %8s  %10s  %s%n";
    out.append('\n')
        .append(
            row.formatted("NODE", "SERVED BY", "NEXT EPOCH", "BEHIND", "OPEN", "WAITING ON IT"));
    int shown = all ? worstFirst.size() : Math.min(NODES_TO_SHOW, worstFirst.size());
    for (Node node : worstFirst.subList(0, shown)) {
      var position = node.position();
      out.append(
          row.formatted(
              node.name(),
              requireNonNullElse(node.servedBy(), "nobody"),
              node.closed() ? "closed" : position == null ? "?" : position.epoch(),
              Objects.toString(node.behindEpochs(), "?"),
              Objects.toString(node.openInstances(), "?"),
              waitingByRule(node)));
    }
    if (shown < worstFirst.size()) {
      out.append("and " + (worstFirst.size() - shown) + " more, none further behind; see --all\n");
    }
  }

  private void sources(StringBuilder out) {
    List<String> lines =
        status.nodes().stream()
            .flatMap(node -> Stream.ofNullable(node.source()).map(it -> source(node.name(), it)))
            .toList();
    int shown = all ? lines.size() : Math.min(NODES_TO_SHOW, lines.size());
    out.append(lines.isEmpty() ? "" : "\nSources:\n");
    lines.subList(0, shown).forEach(out::append);
    if (shown < lines.size()) {
      out.append("  and " + (lines.size() - shown) + " more; see --all\n");
    }
    SequencedMap<String, List<Assumption>> assumptions = new LinkedHashMap<>();
    for (Node node : status.nodes()) {
      SourceStatus source = node.source();
      assumptions.put(node.name(), source == null ? List.of() : source.assumes());
    }
    out.append(Assumption.describe(assumptions));
  }

  private static String source(String node, SourceStatus source) {
    RecordCounts records = source.records();
    List<String> types = requireNonNullElse(source.passedOverTypes(), List.of());
    String lateness =
        source.assumes().isEmpty()
            ? "exact"
            : "lateness " + Durations.text(source.statedLatenessMs());
    if (source.latenessMs() > source.statedLatenessMs()) {
      lateness += ", widened to " + Durations.text(source.latenessMs());
    }
    return "  %s: sealed until %s; %s; %d saved, %d late, %d repeated, %d passed over%n"
            .formatted(
                node,
                source.sealedUntil(),
                lateness,
                records.saved(),
                records.late(),
                records.repeated(),
                records.passedOver())
        + (types.isEmpty()
            ? ""
            : types.stream()
                .map(Json::quote)
                .collect(joining(", ", "    lately passed over, as undeclared: ", "\n")))
        + (records.bad() == null
            ? ""
            : "    %s left gaps; the last: %s%n"
                .formatted(
                    Words.counted(records.bad().count(), "bad record"), records.bad().last()))
        + (source.waiting() == null ? "" : "    it waits, since " + source.waiting() + "\n");
  }

  private void silentLedgers(StringBuilder out) {
    List<String> refused =
        status.troubles().stream()
            .filter(it -> it.has(Cause.LEDGER_REFUSED))
            .map(Trouble::subject)
            .toList();
    List<String> silent =
        status.nodes().stream()
            .filter(node -> node.silent() && node.source() == null)
            .map(Node::name)
            .filter(name -> !refused.contains(name))
            .toList();
    if (silent.isEmpty()) {
      return;
    }
    if (status.nodes().stream().allMatch(node -> silent.contains(node.name()) || node.closed())) {
      out.append("\nNo ledger is sending, so no epoch ends and no deadline passes.\n");
      return;
    }
    out.append("\nLedgers that are not sending: " + named(silent) + "\n");
  }

  private void troubles(StringBuilder out) {
    Map<String, List<Trouble>> byCause =
        status.troubles().stream()
            .filter(each -> !each.detail().equals(status.stopped().get(each.subject())))
            .collect(Collectors.groupingBy(Trouble::cause, TreeMap::new, Collectors.toList()));
    if (!byCause.isEmpty()) {
      out.append("\nTroubles:\n");
    }
    for (List<Trouble> ofACause : byCause.values()) {
      alike(out, ofACause.stream().map(it -> it.subject() + ": " + it.detail()).toList());
    }
  }

  private void clocks(StringBuilder out) {
    paragraphs(
        out,
        status.nodes().stream()
            .filter(node -> node.aheadEpochs() > 0)
            .map(
                node ->
                    "The ledger of %s is %d epochs ahead of the others. Check its clock."
                        .formatted(node.name(), node.aheadEpochs()))
            .toList());
  }

  private void journals(StringBuilder out) {
    List<ClusterStatus.KeptFor> needs = status.journalsKeptFor();
    out.append(needs.isEmpty() ? "" : "\nJournals are kept for:\n");
    int shown = all ? needs.size() : Math.min(NEEDS_TO_SHOW, needs.size());
    for (ClusterStatus.KeptFor need : needs.subList(0, shown)) {
      String from = need.fromEpoch() == null ? "" : ", from epoch " + need.fromEpoch();
      out.append("  " + need.owner() + from + ": " + need.why() + "\n");
    }
    if (shown < needs.size()) {
      out.append("  and " + (needs.size() - shown) + " more, none further back; see --all\n");
    }
  }

  private void costly(StringBuilder out) {
    if (status.costly().isEmpty()) {
      return;
    }
    out.append("\nLate because of what they cost:\n");
    int shown = all ? status.costly().size() : Math.min(NODES_TO_SHOW, status.costly().size());
    for (ClusterStatus.CostlyRule each : status.costly().subList(0, shown)) {
      out.append(
          "  rule %s holds up %d instances of %s%n"
              .formatted(each.rule(), each.instances(), each.owner()));
    }
    if (shown < status.costly().size()) {
      out.append("  and " + (status.costly().size() - shown) + " more; see --all\n");
    }
    out.append(
        """
        To free its nodes, change or remove such a rule with './obligo rules apply FOLDER --abandon RULE'.
        Its open instances then become undecided.
        An instance that has outgrown the heap waits until its node has a larger one.
        """);
  }

  private String waitingByRule(Node node) {
    if (node.waiting().isEmpty()) {
      return "0";
    }
    int hidden = all ? 0 : Math.max(0, node.waiting().size() - RULES_TO_SHOW);
    return node.waiting().entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(node.waiting().size() - hidden)
        .map(rule -> rule.getKey() + " " + rule.getValue())
        .collect(
            joining(
                ", ",
                (node.waitingAtLeast() ? "at least " : "") + waiting(node) + " (",
                hidden == 0 ? ")" : ", and " + hidden + " more)"));
  }

  private static long waiting(Node node) {
    return node.waiting().values().stream().mapToLong(Long::longValue).sum();
  }
}
