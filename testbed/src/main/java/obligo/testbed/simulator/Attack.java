package obligo.testbed.simulator;

/**
 * A legal rule and legal ledgers that do harm. In each epoch of the attack, node {@code asker} has
 * so many {@code req} events, and node {@code answerer} so many {@code ack} events. Every instance
 * of the rule is met in the end, unless it is removed first or the harm is a flood.
 */
enum Attack {
  /** Every request of one key is compared with every acknowledgement of it. */
  HOT_KEY(
      Harm.COSTLY,
      "a",
      400,
      "b",
      400,
      "on r: req at a expect always[0,50] not ack(k == r.k, n > r.n) at b"),
  HOT_KEY_AT_HOME(
      Harm.COSTLY,
      "a",
      400,
      "a",
      400,
      "on r: req at a expect always[0,50] not ack(k == r.k, n > r.n) at here"),
  HOT_KEY_AT_A_GROUP(
      Harm.COSTLY,
      "a",
      200,
      "b",
      800,
      "on r: req at a expect always[0,50] not ack(k == r.k, n > r.n) at others"),
  /** Every open instance has news in every epoch. */
  DENSE_MATCHES(
      Harm.COSTLY,
      "a",
      40,
      "b",
      40,
      "on r: req at a expect count[0,600](ack(k == r.k) at b) <= 1000000"),
  NESTED_WINDOWS(
      Harm.COSTLY,
      "a",
      10,
      "b",
      1,
      "on r: req at a expect always[0,600] (ack(k == r.k) at b implies once[0,5] req(k == r.k) at a)"),
  /** The answerer's process is healthy, and its ledger sends nothing until the attack is over. */
  SILENT_LEDGER(
      Harm.SILENCE,
      "a",
      100,
      "c0",
      100,
      "on r: req at a expect eventually[0,30] ack(n == r.id) at c0"),
  SILENT_LEDGER_AND_A_LONG_DEADLINE(
      Harm.SILENCE,
      "a",
      100,
      "c0",
      100,
      "on r: req at a expect eventually[0,864000] ack(n == r.id) at c0"),
  /**
   * Instances of a rule that no event triggers stay open, and need all that another node sights.
   */
  SILENT_LEDGER_UNDER_GLOBAL_RULES(
      Harm.SILENCE,
      "c1",
      100,
      "c0",
      0,
      "for each i in 0..99 on epoch expect eventually[0,2] req(place == $i) at c1 and not ack at c0"),
  /** The asker's ledger sends the whole attack at once, to be settled by a node of the canaries. */
  LEDGER_FAR_AHEAD(
      Harm.RUSH,
      "c1",
      100,
      "b",
      100,
      "on r: req at c1 expect eventually[0,30] ack(n == r.id) at b"),
  /** The answerer's room for obligations fills before the asker's room for instances. */
  LONG_DEADLINE(
      Harm.FULLNESS,
      "c1",
      200,
      "b",
      0,
      "on r: req at c1 expect always[0,300] not ack(n == r.id) at b"),
  HUGE_EPOCH(
      Harm.BURST,
      "c1",
      5_000,
      "c0",
      5_000,
      "on r: req at c1 expect eventually[0,30] ack(n == r.id) at c0"),
  /** Both ledgers try to put several times the limit into each epoch. */
  ENDLESS_EPOCHS(
      Harm.EXCESS,
      "c1",
      60_000,
      "c0",
      60_000,
      "on r: req at c1 expect eventually[0,30] ack(n == r.id) at c0"),
  /** Each request turns on a key of a state, and none is ever turned off. */
  EVER_MORE_KEYS(
      Harm.FULLNESS,
      "c1",
      200,
      "b",
      0,
      "on r: req at c1 expect seen(id == r.id) at here state seen(id) from req to pong"),
  /** One acknowledgement breaks every request before it, at the node of the canaries. */
  FLOOD_OF_FAILURES(
      Harm.FLOOD, "a", 60, "c0", 1, "on r: req at a expect always[0,300] not ack(k == r.k) at c0"),
  /** No other node is asked, so only the owner's own room can bring a refusal. */
  LONG_DEADLINE_AT_HOME(
      Harm.FULLNESS,
      "c1",
      200,
      "b",
      0,
      "on r: req at c1 expect always[0,300] not ack(n == r.id) at here");

  /** The only epoch of a flood that has acknowledgements. */
  static final int FLOOD_EPOCH = 200;

  /** What an attack comes to, and for how many epochs it goes on. */
  enum Harm {
    /** One key has all the events. The rule must be named, and is then removed. */
    COSTLY(400),
    SILENCE(1_500),
    RUSH(1_000),
    /** The asker's ledger must be refused, and then seals empty epochs. */
    FULLNESS(400),
    BURST(1),
    /** Ledgers must be refused at the limits of an epoch, and then seal what they have saved. */
    EXCESS(4),
    FLOOD(260);

    final int epochs;

    Harm(int epochs) {
      this.epochs = epochs;
    }
  }

  final Harm harm;
  final String asker;
  final int requests;
  final String answerer;
  final int acknowledgements;
  final String rule;

  Attack(
      Harm harm, String asker, int requests, String answerer, int acknowledgements, String rule) {
    this.harm = harm;
    this.asker = asker;
    this.requests = requests;
    this.answerer = answerer;
    this.acknowledgements = acknowledgements;
    this.rule = rule;
  }

  static Attack of(long seed) {
    return values()[Math.floorMod(seed, values().length)];
  }

  boolean isGlobal() {
    return rule.contains("on epoch");
  }
}
