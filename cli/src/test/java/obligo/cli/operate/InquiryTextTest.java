package obligo.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.node.inquiry.Explanation;
import obligo.node.inquiry.Findings;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.Test;

class InquiryTextTest {
  @Test
  void epochsThatAreTimesAreToldAsSuchWithADateAfterMidnight() {
    String json =
        """
        {"rule": "r", "description": "", "version": 1, "epoch": 70, "owner": "partition 0",
         "time": "2030-01-31T23:59:59.800Z", "epoch_ms": 100,
         "on": "epoch", "formula": "eventually[0,2] up at a", "outcome": "met", "decided_at": 72,
         "obligations": [{"node": "a", "atom": "up", "from": 70, "to": 72, "answered_through": 72, "gaps": [],
            "matches": [{"epoch": 72, "count": 1, "index": 0, "event": {"type": "up"}}]}],
         "steps": [{"from": 70, "epoch": 71, "news": [], "residual": "eventually[2,2] up at a"},
                   {"from": 72, "epoch": 72, "news": [], "residual": "true"}],
         "steps_left_out": 0, "notes": []}
        """;

    assertThat(InquiryText.of(ReportJson.read(json, Explanation.class)))
        .startsWith("r, epoch 70: met at 2030-02-01T00:00:00.000Z")
        .endsWith(
            """
            Asked a about up in 23:59:59.800Z..2030-02-01T00:00:00.000Z
              2030-02-01T00:00:00.000Z: up(), index 0
              nothing else through 2030-02-01T00:00:00.000Z

            Left to prove after each epoch, with windows counted from 23:59:59.800Z:
              23:59:59.800Z..23:59:59.900Z eventually[2,2] up at a
              2030-02-01T00:00:00.000Z     true
            """);
  }

  @Test
  void nodesThatAnsweredAlikeAreToldOfOnce() {
    String json =
        """
        {"rule": "r", "description": "", "version": 1, "epoch": 4, "owner": "partition 0",
         "on": "epoch", "formula": "next up at all", "outcome": "met", "decided_at": 5,
         "logged": {"rule": "r", "verdict": "met"},
         "obligations": [
           {"node": "a", "atom": "up", "from": 4, "to": 5, "answered_through": 5, "gaps": [], "matches": []},
           {"node": "b", "atom": "up", "from": 4, "to": 5, "answered_through": 5, "gaps": [], "matches": []},
           {"node": "c", "atom": "up", "from": 4, "to": 5, "gaps": [], "matches": []},
           {"node": "d", "atom": "up", "from": 4, "to": 5, "answered_through": 5, "gaps": [{"from": 4, "to": 4}],
            "matches": [{"epoch": 5, "count": 2, "index": 0, "event": {"type": "up", "tag": "5%"}}]}],
         "steps": [{"from": 4, "epoch": 4, "news": [], "residual": "next up at all"},
                   {"from": 5, "epoch": 5, "news": ["d: up 2 times"], "residual": "true"}],
         "steps_left_out": 0, "notes": ["No answer came from c."]}
        """;

    assertThat(InquiryText.of(ReportJson.read(json, Explanation.class)))
        .isEqualTo(
            """
            r, epoch 4: met at epoch 5
              rule     on epoch expect next up at all
              judged   at partition 0, under version 1 of the rules
              logged   met

            Asked a, b about up in 4..5
              no match through 5
            Asked c about up in 4..5
              no answer
            Asked d about up in 4..5
              5: up(tag = "5%"), index 0, and 1 more
              4: a gap, or closed
              nothing else through 5

            Left to prove after each epoch, with windows counted from 4:
              4            next up at all
              5            [d: up 2 times]
                           true

            No answer came from c.
            """);
  }

  @Test
  void anEventIsGivenWithTheOptionsThatExplainItsInstances() {
    String json =
        """
        {"key": "7", "notes": [], "events": [
          {"node": "a", "epoch": 2, "index": 1, "event": {"type": "ask", "id": 7},
           "instances": [{"rule": "r", "verdict": "broken", "reason": "no reply"}, {"rule": "s"}]}]}
        """;

    assertThat(InquiryText.of(ReportJson.read(json, Findings.class)))
        .isEqualTo(
            """
            --node a --epoch 2 --index 1  ask(id = 7)
              broken      r: no reply
              no verdict  s
            """);
  }

  @Test
  void epochsThatWereNotReadAreNotShownAsEmpty() {
    String json =
        """
        {"rule": "r", "description": "", "version": 1, "epoch": 4, "owner": "partition 0",
         "on": "epoch", "formula": "f", "outcome": "unknown",
         "obligations": [
           {"node": "a", "atom": "up", "from": 4, "to": 9, "answered_through": 9, "unread": {"from": 4, "to": 9}, "gaps": [], "matches": []},
           {"node": "b", "atom": "up", "from": 4, "to": 9, "answered_through": 9, "unread": {"from": 4, "to": 6}, "gaps": [], "matches": []}],
         "steps": [], "steps_left_out": 0, "notes": []}
        """;

    assertThat(InquiryText.of(ReportJson.read(json, Explanation.class)))
        .endsWith(
            """
            Asked a about up in 4..9
              4..9: not read
            Asked b about up in 4..9
              4..6: not read
              no match from 7 through 9
            """);
  }
}
