package obligo.monitor.plan;

/** What a number in a term stands for: an atom, or a subformula that is judged elsewhere. */
public sealed interface Probe permits AtomProbe, Subformula {
  int id();

  Join join();
}
