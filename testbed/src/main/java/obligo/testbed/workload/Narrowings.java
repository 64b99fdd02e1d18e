package obligo.testbed.workload;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.statistics.distribution.LogNormalDistribution;
import org.apache.commons.statistics.distribution.ZipfDistribution;

/** Thinks up narrowings as teams would write them, and knows what share of triggers each admits. */
final class Narrowings {
  private static final LogNormalDistribution AMOUNTS =
      LogNormalDistribution.of(Payment.AMOUNT_MU, Payment.AMOUNT_SIGMA);
  private static final double TOP_MERCHANT_SHARE =
      ZipfDistribution.of(Payment.MERCHANTS, Payment.MERCHANT_EXPONENT).probability(1);

  private final Map<String, Double> currencyShares = new HashMap<>();
  private final Dice dice;

  Narrowings(Geography geography, Dice dice) {
    this.dice = dice;
    int currencies = Events.CURRENCIES.size();
    double foreign = (1 - Geography.OWN_CURRENCY) / (currencies - 1);
    Events.CURRENCIES.forEach(currency -> currencyShares.put(currency, foreign));
    for (int region = 0; region < geography.regions; region++) {
      currencyShares.merge(
          Events.CURRENCIES.get(geography.ownCurrency(region)),
          geography.share(region) * (Geography.OWN_CURRENCY - foreign),
          Double::sum);
    }
  }

  double share(Narrowing narrowing) {
    double share = AMOUNTS.probability(narrowing.least() - 1.0, narrowing.limit() - 1.0);
    if (narrowing.merchant() != Narrowing.ANY_MERCHANT) {
      share *= TOP_MERCHANT_SHARE * Math.pow(narrowing.merchant(), -Payment.MERCHANT_EXPONENT);
    }
    if (narrowing.currency() != null) {
      share *= currencyShares.getOrDefault(narrowing.currency(), 0.0);
    }
    return narrowing.channel() == null ? share : share * narrowing.channel().share;
  }

  Narrowing anyOfHolds() {
    return switch (dice.below(12)) {
      case 0 -> withCurrency(Narrowing.NONE);
      case 1 -> withChannel(Narrowing.NONE);
      case 2 -> anyBand();
      case 3 -> withChannel(withCurrency(Narrowing.NONE));
      case 4 -> withCurrency(anyBand());
      case 5 -> withChannel(anyBand());
      case 6 -> withChannel(anyMerchant());
      default -> anyMerchant();
    };
  }

  Narrowing anyMerchant() {
    return Narrowing.NONE.toMerchant(dice.anyMagnitude(Payment.MERCHANTS / 10));
  }

  /** Between round amounts, or all above or below one. */
  Narrowing anyBand() {
    long least = round(10.0 * dice.anyMagnitude(100_000), 2);
    long limit = round(least * (1.1 + dice.anyMagnitude(100) / 10.0), 2);
    return switch (dice.below(4)) {
      case 0 -> Narrowing.NONE.toBand(least, Narrowing.NO_LIMIT);
      case 1 -> Narrowing.NONE.toBand(0, limit);
      default -> Narrowing.NONE.toBand(least, limit);
    };
  }

  /** One of so many bands of equal share that together admit the largest amounts. */
  static Narrowing bandOfLargest(double share, int band, int bands) {
    long limit = band == 0 ? Narrowing.NO_LIMIT : exceededBy(share * band / bands);
    return Narrowing.NONE.toBand(exceededBy(share * (band + 1) / bands), limit);
  }

  private static long exceededBy(double share) {
    return round(AMOUNTS.inverseSurvivalProbability(share), 5);
  }

  private Narrowing withCurrency(Narrowing narrowing) {
    return narrowing.toCurrency(Events.CURRENCIES.get(dice.below(Events.CURRENCIES.size())));
  }

  private Narrowing withChannel(Narrowing narrowing) {
    return narrowing.toChannel(Channel.values()[dice.below(Channel.values().length)]);
  }

  private static long round(double amount, int digits) {
    return new BigDecimal(amount, new MathContext(digits)).longValue();
  }
}
