package obligo.monitor.plan;

/** What a number in a formula stands for: an atom, or a subformula that is judged elsewhere. */
public sealed interface Query permits AtomQuery, Subformula {
  int id();

  Join join();
}
