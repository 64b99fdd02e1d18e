package obligo.monitor.survey;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.time.Pace;

/**
 * The orders between two monitors, in both directions, for as long as neither restarts. Requests
 * are numbered in their order, so a bulletin for one that was cancelled is ignored.
 *
 * <pre>
 * section = forms? [form* cancelled*] (1 number bulletin)* 0
 * </pre>
 */
public final class SurveyChannel {
  private record Reader(int diaries, Consumer<List<Instalment>> take) {}

  private final Pace pace;
  private final LongConsumer hurry;
  private final Consumer<StandingOrder> server;
  private final BulletinCodec outgoing = new BulletinCodec();
  private final BulletinCodec incoming = new BulletinCodec();
  private final List<OrderForm> unsent = new ArrayList<>(0);
  private final List<Long> cancelled = new ArrayList<>(0);
  private final Map<Long, Reader> readers = new HashMap<>(2);
  private final Map<Long, StandingOrder> served = new LinkedHashMap<>(2);
  private long asked;
  private long heard;

  /**
   * @param hurry has the next letter sent by a deadline
   * @param server takes each order that the peer asks for
   */
  public SurveyChannel(Pace pace, LongConsumer hurry, Consumer<StandingOrder> server) {
    this.pace = pace;
    this.hurry = hurry;
    this.server = server;
  }

  /** Returns what cancels it. */
  Runnable order(OrderForm form, Consumer<List<Instalment>> reader) {
    long number = asked++;
    unsent.add(form);
    readers.put(number, new Reader(form.from().length, reader));
    hurry.accept(pace.soonMs());
    return () -> {
      if (readers.remove(number) != null) {
        cancelled.add(number);
        hurry.accept(pace.soonMs());
      }
    };
  }

  /** The peer has a new monitor. */
  public void close() {
    readers.clear();
    served.values().forEach(StandingOrder::cancel);
  }

  public boolean hasNews() {
    return hasForms() || served.values().stream().anyMatch(StandingOrder::hasNews);
  }

  public void write(BitWriter out) {
    out.write(hasForms());
    if (hasForms()) {
      out.writeSmall(unsent.size());
      unsent.forEach(form -> BulletinCodec.write(form, out));
      out.writeSmall(cancelled.size());
      cancelled.forEach(out::writeSmall);
      unsent.clear();
      cancelled.clear();
    }
    served.forEach(
        (number, order) -> {
          if (order.hasNews()) {
            out.write(true);
            out.writeSmall(number);
            outgoing.write(order.take(), out);
          }
        });
    out.write(false);
  }

  public void read(BitReader in) {
    if (in.readBit()) {
      readForms(in);
    }
    while (in.readBit()) {
      Reader reader = readers.get(in.readSmall());
      List<Instalment> bulletin = incoming.read(in);
      if (reader != null) {
        in.require(bulletin.size() == reader.diaries);
        reader.take.accept(bulletin);
      }
    }
  }

  private void readForms(BitReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      StandingOrder order = new StandingOrder(BulletinCodec.readForm(in), hurry);
      served.put(heard++, order);
      server.accept(order);
    }
    for (int left = in.readCount(); left > 0; left--) {
      StandingOrder order = served.remove(in.readSmall());
      if (order != null) {
        order.cancel();
      }
    }
  }

  private boolean hasForms() {
    return !unsent.isEmpty() || !cancelled.isEmpty();
  }
}
