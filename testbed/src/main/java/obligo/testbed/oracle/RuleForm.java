package obligo.testbed.oracle;

/** The forms of formula that read their answers in different ways. See {@link FormRules}. */
public enum RuleForm {
  /** Whether a window has a match. */
  MATCH,
  /** A count of matches. */
  COUNT,
  /** A count of the nodes that have a match or a state. */
  NODES,
  /** A state, now or throughout a window. */
  STATE,
  /** A match that is before or after the trigger. */
  ORDER,
  /** A sum, an extreme or a count of different values. */
  SUMMARY,
  /** Each match calls for a further question. */
  STEPS,
  /** One window lies in another, or lasts until a match. */
  NESTED,
  /** A window with no end. */
  ENDLESS,
  /** A rule of {@code on epoch} or {@code on start}. */
  GLOBAL
}
