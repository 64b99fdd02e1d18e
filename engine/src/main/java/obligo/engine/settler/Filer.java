package obligo.engine.settler;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.engine.join.Run;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.planner.Index;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.protocol.Gap;
import obligo.protocol.KeyDigest;

/** Turns an epoch into a {@link Run}, which all indexes share. */
final class Filer {
  /**
   * @param keepsEvents whether some query reads more of an event than its key
   */
  private record Filing(Index index, boolean keepsEvents) {}

  private final int node;
  private final KeyDigest digest;
  private final Map<QueryName, Filing> filings = new LinkedHashMap<>();
  private final List<List<Filing>> filingsByType = new ArrayList<>();
  private final Run.Builder rows = new Run.Builder();

  /** By type of event, how many the last epoch had. */
  private int[] counts = {};

  Filer(int node, KeyDigest digest) {
    this.node = node;
    this.digest = digest;
  }

  /** Files for this query too from now on. True if the runs made so far cannot answer it. */
  boolean serve(Query.Events query) {
    var filing = new Filing(query.index(), Run.needsEvents(query));
    Filing known = filings.get(query.index().name());
    if (known != null && (known.keepsEvents || !filing.keepsEvents)) {
      return false;
    }
    filings.put(query.index().name(), filing);
    int type = query.index().type().id();
    while (filingsByType.size() <= type) {
      filingsByType.add(new ArrayList<>());
    }
    filingsByType.get(type).remove(known);
    filingsByType.get(type).add(filing);
    return true;
  }

  Run file(Batch epoch) {
    int position = 0;
    counts = new int[filingsByType.size()];
    for (Event event : epoch.events()) {
      if (event.type() >= 0 && event.type() < filingsByType.size()) {
        counts[event.type()] += filingsByType.get(event.type()).isEmpty() ? 0 : 1;
        file(event, epoch.epoch(), position, filingsByType.get(event.type()));
      }
      position++;
    }
    List<Gap> gaps =
        epoch.end() == Batch.End.SEAL
            ? List.of()
            : List.of(new Gap(node, epoch.epoch(), epoch.through()));
    return rows.build(new Run.Span(epoch.epoch(), epoch.through(), 1, gaps));
  }

  /** How many events the busiest index had in the last epoch that it filed. */
  int busiest() {
    return Arrays.stream(counts).max().orElse(0);
  }

  private void file(Event event, long epoch, int position, List<Filing> ofType) {
    for (int i = 0; i < ofType.size(); i++) {
      Filing filing = ofType.get(i);
      if (filing.index.key(event, digest)) {
        digest.finish();
        rows.add(
            Run.filedHigh(digest.high(), filing.index),
            Run.filedLow(digest.low(), filing.index),
            epoch,
            node,
            position,
            filing.keepsEvents ? event : null);
      }
    }
  }
}
