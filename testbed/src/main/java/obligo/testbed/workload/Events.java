package obligo.testbed.workload;

import java.util.List;
import obligo.model.Event;

/** The declared events, and where an {@link Event} keeps each of their fields. */
final class Events {
  static final int AUTHORISED = 0;
  static final int HOLD = 1;
  static final int CAPTURE = 2;
  static final int RELEASE = 3;
  static final int POSTED = 4;
  static final int PROMOTED = 5;
  static final int DEMOTED = 6;
  static final int REFUND = 7;
  static final int CONFIRMED = 8;

  static final List<String> CURRENCIES =
      List.of(
          "USD", "EUR", "GBP", "JPY", "CHF", "CAD", "AUD", "NZD", "SEK", "NOK", "DKK", "PLN", "CZK",
          "HUF", "RON", "TRY", "ILS", "AED", "SAR", "INR", "SGD", "HKD", "CNY", "KRW", "THB", "MYR",
          "IDR", "ZAR", "BRL", "MXN");

  private Events() {}

  /** In the order of the constants above, and of the words that the methods below read. */
  static String declarations(Variant variant) {
    String common =
        """
    event authorised(id: uuid, amount: int, account: int, merchant: int)
    event hold(id: uuid, amount: int, account: int, merchant: int, currency: text, channel: text, payee: node%s)
    event capture(id: uuid, amount: int, origin: node)
    event release(id: uuid, amount: int)
    event posted(id: uuid, amount: int)
    event promoted(shard: int)
    event demoted(shard: int)
    state primary(shard) from promoted to demoted
    """
            .formatted(variant == Variant.UNADDRESSED ? "" : ", settle: node");
    String money =
        """
        event refund(id: uuid, amount: int)
        event confirmed(id: uuid, amount: int)
        """;
    return variant == Variant.MERIDIAN_MONEY
        ? (common + money).replace("amount: int", "amount: int >= 0")
        : common;
  }

  static Event of(int type, long... words) {
    return new Event(type, words, Event.NO_TEXTS);
  }

  static boolean sameId(Event one, Event other) {
    return one.words()[0] == other.words()[0] && one.words()[1] == other.words()[1];
  }

  static long amount(Event event) {
    return event.words()[2];
  }

  static long account(Event hold) {
    return hold.words()[3];
  }

  static int merchant(Event hold) {
    return (int) hold.words()[4];
  }

  static String currency(Event hold) {
    return hold.texts()[0];
  }

  static String channel(Event hold) {
    return hold.texts()[1];
  }

  static int payee(Event hold) {
    return (int) hold.words()[5];
  }

  static boolean isAddressed(Event hold) {
    return hold.words().length > 6;
  }

  static int settle(Event hold) {
    return (int) hold.words()[6];
  }

  static int origin(Event capture) {
    return (int) capture.words()[3];
  }

  static int shard(Event handover) {
    return (int) handover.words()[0];
  }
}
