package obligo.monitor.owner;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.monitor.logic.Operands;
import obligo.monitor.logic.Term;
import obligo.monitor.plan.Plan;

/** Residuals in a checkpoint. Progression never makes new operands, so their numbers are enough. */
final class Residuals {
  private enum Tag {
    UNKNOWN,
    COUNT,
    NODES,
    UNTIL,
    SINCE,
    NOT,
    AND,
    OR,
    UNLESS
  }

  private Residuals() {}

  static void save(Term term, Plan plan, ByteWriter out) {
    switch (term) {
      case Term.Truth _ -> save(Tag.UNKNOWN, out); // True and false are simplified away.
      case Term.Count c -> save(Tag.COUNT, out, c.probe(), c.from(), c.to(), c.least());
      case Term.Nodes n -> save(Tag.NODES, out, n.probe(), n.ofState() ? 1 : 0, n.at(), n.least());
      case Term.Until u ->
          save(Tag.UNTIL, out, plan.numberOf(u.operands()), u.at(), u.from(), u.to());
      case Term.Unless u -> save(Tag.UNLESS, out, plan.numberOf(u.operands()), u.at());
      case Term.Since s ->
          save(Tag.SINCE, out, plan.numberOf(s.operands()), s.at(), s.from(), s.to());
      case Term.Not(var claim) -> save(Tag.NOT, List.of(claim), plan, out);
      case Term.And(var terms) -> save(Tag.AND, terms, plan, out);
      case Term.Or(var terms) -> save(Tag.OR, terms, plan, out);
    }
  }

  static Term load(Plan plan, ByteReader in) {
    return switch (Tag.values()[in.readBelow(Tag.values().length)]) {
      case UNKNOWN -> Term.Truth.UNKNOWN;
      case COUNT ->
          new Term.Count((int) in.readZigzag(), in.readZigzag(), in.readZigzag(), in.readZigzag());
      case NODES ->
          new Term.Nodes(
              (int) in.readZigzag(), in.readZigzag() == 1, in.readZigzag(), in.readZigzag());
      case UNTIL ->
          new Term.Until(operands(plan, in), in.readZigzag(), in.readZigzag(), in.readZigzag());
      case UNLESS -> new Term.Unless(operands(plan, in), in.readZigzag());
      case SINCE ->
          new Term.Since(operands(plan, in), in.readZigzag(), in.readZigzag(), in.readZigzag());
      case NOT -> new Term.Not((Term.Claim) loadAll(plan, in).getFirst());
      case AND -> new Term.And(loadAll(plan, in));
      case OR -> new Term.Or(loadAll(plan, in));
    };
  }

  private static void save(Tag tag, ByteWriter out, long... numbers) {
    out.writeVarint(tag.ordinal());
    for (long number : numbers) {
      out.writeZigzag(number);
    }
  }

  private static void save(Tag tag, List<Term> terms, Plan plan, ByteWriter out) {
    save(tag, out);
    out.writeVarint(terms.size());
    terms.forEach(term -> save(term, plan, out));
  }

  private static List<Term> loadAll(Plan plan, ByteReader in) {
    List<Term> terms = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      terms.add(load(plan, in));
    }
    return terms;
  }

  private static Operands operands(Plan plan, ByteReader in) {
    return plan.operands().get((int) in.readZigzag());
  }
}
