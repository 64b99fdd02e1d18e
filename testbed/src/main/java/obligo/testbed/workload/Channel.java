package obligo.testbed.workload;

import java.util.Locale;

/** How a payment is made, and the share of payments that are made so. */
enum Channel {
  POS(0.50),
  WEB(0.30),
  APP(0.18),
  WIRE(0.02);

  final double share;
  final String text = name().toLowerCase(Locale.ROOT);

  Channel(double share) {
    this.share = share;
  }

  static Channel anyButWire(Dice dice) {
    double drawn = dice.bits().nextDouble(1 - WIRE.share);
    return drawn < POS.share ? POS : drawn < POS.share + WEB.share ? WEB : APP;
  }
}
