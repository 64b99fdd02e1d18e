package obligo.verdicts.docket;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/**
 * A whole docket as bytes, for a new monitor or a snapshot. Equal dockets give equal bytes, so a
 * transfer that one leader began can be finished by the next.
 *
 * <pre>
 * docket = next started count (key length {@link Fold fold})...
 * </pre>
 */
public final class DocketImage {
  private DocketImage() {}

  public static void write(Docket docket, ByteWriter out) {
    out.writeVarint(docket.next());
    out.writeBool(docket.started());
    out.writeVarint(docket.pages().size());
    for (Page page : docket.pages()) {
      out.writeVarint(page.key() - Page.START);
      page.asFold().write(out);
    }
  }

  /** Fills a new docket. */
  public static void read(ByteReader in, Docket docket) {
    long next = in.readAtMost(Epochs.FOREVER);
    boolean started = in.readBool();
    List<Page> pages = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      long key = in.readAtMost(next) + Page.START;
      int ruleCount = docket.triggersAt(key).version().ruleSet().rules().size();
      pages.add(new Page(key, Fold.read(in, ruleCount)));
    }
    docket.adopt(next, started, pages);
  }
}
