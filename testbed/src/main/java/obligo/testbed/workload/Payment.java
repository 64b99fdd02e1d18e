package obligo.testbed.workload;

import static obligo.testbed.workload.Events.AUTHORISED;
import static obligo.testbed.workload.Events.CAPTURE;
import static obligo.testbed.workload.Events.CONFIRMED;
import static obligo.testbed.workload.Events.HOLD;
import static obligo.testbed.workload.Events.POSTED;
import static obligo.testbed.workload.Events.REFUND;
import static obligo.testbed.workload.Events.RELEASE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Event;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/** Draws the events of one payment, wherever they happen. */
final class Payment {
  static final double AMOUNT_MU = 8;
  static final double AMOUNT_SIGMA = 1.3;
  static final int MERCHANTS = 1_000_000;
  static final double MERCHANT_EXPONENT = 1.1;

  private static final int ACCOUNTS = 100_000_000;
  private static final int HOT_ACCOUNTS = 1_000;
  private static final int HOT_ACCOUNT_SPACING = 99_991;
  private static final long LEAST_REFERENCE = 100_000_000_000L;
  private static final double MEDIAN_SETTLEMENT_EPOCHS = 5;
  private static final double CAPTURED_IN_PARTS = 0.2;
  private static final double REFUNDED = 0.1;
  private static final double REFUNDED_TOO_MUCH = 0.002;
  private static final double NEVER_CONFIRMED = 0.002;

  /** A tenth of all payments are released, and none of them is a wire. */
  private static final double RELEASED = 0.1 / (1 - Channel.WIRE.share);

  private static final SharedStateDiscreteSampler MERCHANT =
      RejectionInversionZipfSampler.of(() -> 0, MERCHANTS, MERCHANT_EXPONENT);

  /** Where a payment goes, which decides who must generate it. */
  record Route(int region, int settler, int payee, Channel channel) {}

  private enum Fault {
    NEVER_SETTLED,
    SETTLED_AT_30,
    SETTLED_AT_31,
    CAPTURED_TWICE,
    CAPTURED_AFTER_RELEASE,
    CAPTURED_FOR_MORE,
    CAPTURED_WITH_NO_HOLD,
    NEVER_POSTED,
    NONE;

    private static final Fault[] ALL = values();

    static Fault draw(Dice dice) {
      return ALL[Math.min(dice.below(10_000), NONE.ordinal())];
    }
  }

  private final List<Entry> entries = new ArrayList<>(5);
  private final Variant variant;
  private final Route route;
  private final Dice dice;
  private final long idHigh;
  private final long idLow;
  private final long traceHigh;
  private final long traceLow;
  private final long amount;
  private final Fault fault;

  private Payment(Variant variant, Route route, Dice dice) {
    this.variant = variant;
    this.route = route;
    this.dice = dice;
    idHigh = (dice.bits().nextLong() & ~0xF000L) | 0x4000L;
    idLow = (dice.bits().nextLong() >>> 2) | Long.MIN_VALUE;
    traceHigh = dice.bits().nextLong();
    traceLow = dice.bits().nextLong();
    amount = (long) Math.ceil(dice.logNormal(AMOUNT_MU, AMOUNT_SIGMA));
    fault = Fault.draw(dice);
  }

  static List<Entry> draw(Variant variant, Route route, int ownCurrency, long epoch, Dice dice) {
    Payment payment = new Payment(variant, route, dice);
    long held = payment.authoriseAndHold(epoch, ownCurrency);
    if (payment.fault != Fault.NEVER_SETTLED) {
      payment.settleAndPost(held);
    }
    return payment.entries;
  }

  /** Returns the hold's epoch. */
  private long authoriseAndHold(long epoch, int ownCurrency) {
    long account =
        dice.chance(0.01) ? dice.below(HOT_ACCOUNTS) * HOT_ACCOUNT_SPACING : dice.below(ACCOUNTS);
    long merchant = MERCHANT.withUniformRandomProvider(dice.bits()).sample();
    int currency =
        dice.chance(Geography.OWN_CURRENCY)
            ? ownCurrency
            : dice.other(ownCurrency, Events.CURRENCIES.size());
    long held = epoch;
    if (variant != Variant.HOLDS_ONLY) {
      add(route.region(), epoch, Events.of(AUTHORISED, idHigh, idLow, amount, account, merchant));
      held += dice.between(0, 2);
    }
    long[] words = {idHigh, idLow, amount, account, merchant, route.payee(), route.settler()};
    if (variant == Variant.UNADDRESSED) {
      words = Arrays.copyOf(words, words.length - 1);
    }
    String[] texts = {Events.CURRENCIES.get(currency), route.channel().text};
    if (fault != Fault.CAPTURED_WITH_NO_HOLD) {
      add(route.region(), held, new Event(HOLD, words, texts));
    }
    return held;
  }

  private void settleAndPost(long held) {
    long settled = held + settlementDelay();
    boolean released = isReleased();
    boolean isWire = route.channel() == Channel.WIRE;
    if (variant == Variant.MERIDIAN_MONEY && !released && !isWire && fault == Fault.NONE) {
      captureAndRefund(settled);
    } else {
      add(route.settler(), settled, released ? plain(RELEASE) : capture());
    }
    if (variant != Variant.HOLDS_ONLY && fault != Fault.NEVER_POSTED) {
      long posted = settled + dice.between(0, 5);
      add(isWire ? route.payee() : route.settler(), posted, plain(POSTED));
      if (variant == Variant.MERIDIAN_MONEY && isWire && !dice.chance(NEVER_CONFIRMED)) {
        add(route.settler(), posted + dice.between(0, 5), plain(CONFIRMED));
      }
    }
    if (fault == Fault.CAPTURED_TWICE || (fault == Fault.CAPTURED_AFTER_RELEASE && released)) {
      add(route.settler(), settled + dice.between(1, 5), capture());
    }
  }

  private void captureAndRefund(long settled) {
    int parts = dice.chance(CAPTURED_IN_PARTS) ? dice.between(2, 3) : 1;
    long epoch = settled;
    for (int part = 0; part < parts; part++) {
      long share = (amount + part) / parts;
      add(route.settler(), epoch, Events.of(CAPTURE, idHigh, idLow, share, route.region()));
      epoch += dice.between(0, 3);
    }
    for (int left = dice.chance(REFUNDED) ? dice.between(1, 2) : 0; left > 0; left--) {
      long share = amount * (dice.chance(REFUNDED_TOO_MUCH) ? 90 : dice.between(1, 25)) / 100;
      add(route.settler(), epoch, Events.of(REFUND, idHigh, idLow, share));
      epoch += dice.between(0, 8);
    }
  }

  private long settlementDelay() {
    return switch (fault) {
      case SETTLED_AT_30 -> 30;
      case SETTLED_AT_31 -> 31;
      default -> dice.chance(0.01) ? 0 : (long) (MEDIAN_SETTLEMENT_EPOCHS * dice.logNormal(0, 0.5));
    };
  }

  private boolean isReleased() {
    return route.channel() != Channel.WIRE
        && switch (fault) {
          case CAPTURED_AFTER_RELEASE -> true;
          case CAPTURED_TWICE, CAPTURED_FOR_MORE, CAPTURED_WITH_NO_HOLD -> false;
          default -> dice.chance(RELEASED);
        };
  }

  private Event capture() {
    long excess = fault == Fault.CAPTURED_FOR_MORE ? 1 + amount / 10 : 0;
    return Events.of(CAPTURE, idHigh, idLow, amount + excess, route.region());
  }

  private Event plain(int type) {
    return Events.of(type, idHigh, idLow, amount);
  }

  /** Within an epoch, a payment's events keep their order. */
  private void add(int node, long epoch, Event event) {
    boolean follows = !entries.isEmpty() && entries.getLast().epoch() == epoch;
    int micros = dice.between(follows ? entries.getLast().micros() : 0, Sizing.EPOCH_MICROS - 1);
    long reference = dice.bits().nextLong(LEAST_REFERENCE, 10 * LEAST_REFERENCE);
    var payload = new Entry.Payload(traceHigh, traceLow, reference);
    entries.add(new Entry(node, epoch, micros, event, entries, payload));
  }
}
