package obligo.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.model.Position;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ClusterStatus.Member;
import obligo.node.report.ClusterStatus.Node;
import obligo.node.report.ClusterStatus.Partition;
import obligo.node.report.Trouble;
import obligo.sources.SourceStatus;
import obligo.sources.batches.RecordCounts;
import obligo.sources.settings.Assumption;
import org.junit.jupiter.api.Test;

class StatusTextTest {
  @Test
  void theNodeThatHoldsOthersUpComesFirstWithTheRulesThatWait() {
    var waiting = Map.of("a", 1L, "b", 40L, "c", 7L, "d", 2L);
    var status =
        new ClusterStatus(
            false,
            List.of(
                new Member("r0", "m1", "", true, Map.of("r0", "leading", "s0", "at_gate")),
                new Member("s0", "m2", "", false, Map.of())),
            List.of(
                new Node(
                    "r0",
                    "r0",
                    new Position(18, 0),
                    false,
                    false,
                    17L,
                    50L,
                    0L,
                    0,
                    Map.of(),
                    false,
                    null),
                new Node("s0", null, null, false, false, null, null, null, 0, waiting, true, null)),
            List.of(new Partition(0, null, null, null, null, null)),
            List.of(new ClusterStatus.CostlyRule("hot", "r0", 30)),
            Map.of(),
            List.of(),
            List.of());
    assertThat(new StatusText(status, false).text())
        .isEqualTo(
            """
            1 of 2 processes are up
              r0: its replica of s0 is waiting to hear how far the other replicas are
              s0 on m2 does not answer
            0 of 1 partitions of the log are led
              partition 0 has no leader

            NODE       SERVED BY  NEXT EPOCH    BEHIND        OPEN  WAITING ON IT
            s0         nobody              ?         ?           ?  at least 50 (b 40, c 7, d 2, and 1 more)
            r0         r0                 18         0          50  0

            Late because of what they cost:
              rule hot holds up 30 instances of r0
            To free its nodes, change or remove such a rule with './obligo rules apply FOLDER --abandon RULE'.
            Its open instances then become undecided.
            An instance that has outgrown the heap waits until its node has a larger one.
            """);
  }

  @Test
  void ledgersThatHaveStoppedAreReportedThoughNoneIsBehind() {
    assertThat(textOf(node("a", true), node("b", true))).contains("No ledger is sending");
    assertThat(textOf(node("a", true), node("b", false)))
        .contains("Ledgers that are not sending: a\n");
    assertThat(textOf(node("a", false))).doesNotContain("sending");
  }

  @Test
  void aSourceIsCalledExactOrHasItsAssumptionsNamed() {
    assertThat(textOf(sourced("a"), sourced("b", Assumption.LATENESS)))
        .contains("a: sealed until noon; exact;", "b: sealed until noon; lateness 2s;")
        .contains("\"lateness\" at b: no record is later");
  }

  @Test
  void theTypesThatASourcePassesOverAreNamed() {
    assertThat(textOf(sourced("a"))).contains("passed over, as undeclared: \"Refunded\", \"tick\"");
  }

  private static Node sourced(String name, Assumption... assumes) {
    var source =
        new SourceStatus(
            "noon",
            0,
            2000,
            2000,
            0,
            RecordCounts.NONE,
            null,
            null,
            null,
            false,
            0,
            null,
            List.of(),
            List.of(),
            Map.of(),
            false,
            1,
            Map.of(),
            List.of(assumes),
            0L,
            List.of("Refunded", "tick"));
    return new Node(name, name, null, false, false, 0L, 0L, 0L, 0, Map.of(), false, source);
  }

  @Test
  void theLossOfManyMachinesOfALargeClusterFitsOnOneScreen() {
    List<Member> members =
        IntStream.range(0, 4_000)
            .mapToObj(
                it ->
                    new Member(
                        "n" + it,
                        "m" + it / 20,
                        "",
                        it > 1_000,
                        it > 1_000 ? Map.of("n0", "at_gate") : Map.of()))
            .toList();
    List<Partition> partitions =
        IntStream.range(0, 80)
            .mapToObj(it -> new Partition(it, null, null, null, null, null))
            .toList();
    Map<String, String> stopped = new TreeMap<>();
    members.forEach(member -> stopped.put(member.name(), "the control log does not answer"));
    var status =
        new ClusterStatus(
            false, members, List.of(), partitions, List.of(), stopped, List.of(), List.of());

    assertThat(new StatusText(status, false).text())
        .contains("machines on which no process answers: m0, m1, ", "m19, and 30 more\n")
        .contains("n1000 on m50 does not answer", "and 3980 more need attention: the control log")
        .hasLineCount(19);
    assertThat(new StatusText(status, true).text()).contains("n999 on m49 does not answer");
  }

  @Test
  void aMonitorThatCannotWorkIsNamedWithWhatToDo() {
    var stopped = Map.of("partition 1", "restore every process");
    var status =
        new ClusterStatus(
            false, List.of(), List.of(), List.of(), List.of(), stopped, List.of(), List.of());

    assertThat(new StatusText(status, false).text())
        .contains("The monitor of partition 1 needs attention: restore every process.");
  }

  @Test
  void aLedgerThatIsRefusedIsNotSaidToBeSilent() {
    var refusal = Trouble.Cause.LEDGER_REFUSED.of("a", "it has no room");
    var nodes = List.of(node("a", true), node("b", true));
    var status =
        new ClusterStatus(
            false, List.of(), nodes, List.of(), List.of(), Map.of(), List.of(refusal), List.of());

    assertThat(new StatusText(status, false).text())
        .contains("not sending: b\n", "  a: it has no room\n");
  }

  @Test
  void whatJournalsAreKeptForIsNamed() {
    var needs = List.of(new ClusterStatus.KeptFor("a", 7L, "its open instances"));
    var status =
        new ClusterStatus(
            false, List.of(), List.of(), List.of(), List.of(), Map.of(), List.of(), needs);

    assertThat(new StatusText(status, false).text())
        .contains("Journals are kept for:\n  a, from epoch 7: its open instances\n");
  }

  private static Node node(String name, boolean silent) {
    return new Node(
        name, name, new Position(18, 0), false, silent, 17L, 0L, 0L, 0, Map.of(), false, null);
  }

  private static String textOf(Node... nodes) {
    return new StatusText(
            new ClusterStatus(
                true,
                List.of(),
                List.of(nodes),
                List.of(),
                List.of(),
                Map.of(),
                List.of(),
                List.of()),
            false)
        .text();
  }
}
