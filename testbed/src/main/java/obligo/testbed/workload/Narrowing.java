package obligo.testbed.workload;

import java.util.ArrayList;
import java.util.List;
import obligo.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * Which of its triggers a rule cares about. Only holds have a merchant, a currency and a channel.
 *
 * @param merchant or {@link #ANY_MERCHANT}
 * @param least the smallest amount, included
 * @param limit the largest amount, excluded
 */
record Narrowing(
    int merchant, @Nullable String currency, @Nullable Channel channel, long least, long limit) {
  static final int ANY_MERCHANT = 0;
  static final long NO_LIMIT = Long.MAX_VALUE;
  static final Narrowing NONE = new Narrowing(ANY_MERCHANT, null, null, 0, NO_LIMIT);

  Narrowing toMerchant(int merchant) {
    return new Narrowing(merchant, currency, channel, least, limit);
  }

  Narrowing toCurrency(String currency) {
    return new Narrowing(merchant, currency, channel, least, limit);
  }

  Narrowing toChannel(Channel channel) {
    return new Narrowing(merchant, currency, channel, least, limit);
  }

  Narrowing toBand(long least, long limit) {
    return new Narrowing(merchant, currency, channel, least, limit);
  }

  boolean admits(Event trigger) {
    long amount = Events.amount(trigger);
    return amount >= least
        && amount < limit
        && (merchant == ANY_MERCHANT || merchant == Events.merchant(trigger))
        && (currency == null || currency.equals(Events.currency(trigger)))
        && (channel == null || channel.text.equals(Events.channel(trigger)));
  }

  /** As a trigger's tests are written. */
  String text() {
    List<String> tests = new ArrayList<>();
    if (merchant != ANY_MERCHANT) {
      tests.add("merchant == " + merchant);
    }
    if (currency != null) {
      tests.add("currency == \"" + currency + "\"");
    }
    if (channel != null) {
      tests.add("channel == \"" + channel.text + "\"");
    }
    if (least > 0) {
      tests.add("amount >= " + least);
    }
    if (limit != NO_LIMIT) {
      tests.add("amount < " + limit);
    }
    return tests.isEmpty() ? "" : "(" + String.join(", ", tests) + ")";
  }
}
