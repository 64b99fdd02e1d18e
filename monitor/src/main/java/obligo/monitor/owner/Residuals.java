package obligo.monitor.owner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Operands;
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

  /** Writes those of a group's open instances by their rules, since slots can be renumbered. */
  static void save(TriggerInstances group, ByteWriter out) {
    out.writeVarint(group.open);
    for (int slot = 0; slot < group.rules.length; slot++) {
      if (group.rules[slot] != null) {
        out.writeVarint(group.ruleNumber(slot));
        save(group.residual(slot), group.plan, out);
      }
    }
  }

  static void saveByRule(Map<Integer, CoreFormula> byRule, Plan plan, ByteWriter out) {
    out.writeVarint(byRule.size());
    byRule.forEach(
        (rule, residual) -> {
          out.writeVarint(rule);
          save(residual, plan, out);
        });
  }

  static Map<Integer, CoreFormula> loadByRule(Plan plan, ByteReader in) {
    Map<Integer, CoreFormula> byRule = new HashMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      byRule.put(in.readInt(), load(plan, in));
    }
    return byRule;
  }

  static void save(CoreFormula formula, Plan plan, ByteWriter out) {
    switch (formula) {
      case CoreFormula.Truth _ -> save(Tag.UNKNOWN, out); // True and false are simplified away.
      case CoreFormula.Count c -> save(Tag.COUNT, out, c.query(), c.from(), c.to(), c.least());
      case CoreFormula.Nodes n ->
          save(Tag.NODES, out, n.query(), n.ofState() ? 1 : 0, n.at(), n.least());
      case CoreFormula.Until u ->
          save(Tag.UNTIL, out, plan.numberOf(u.operands()), u.at(), u.from(), u.to());
      case CoreFormula.Unless u -> save(Tag.UNLESS, out, plan.numberOf(u.operands()), u.at());
      case CoreFormula.Since s ->
          save(Tag.SINCE, out, plan.numberOf(s.operands()), s.at(), s.from(), s.to());
      case CoreFormula.Not(var literal) -> save(Tag.NOT, List.of(literal), plan, out);
      case CoreFormula.And(var formulas) -> save(Tag.AND, formulas, plan, out);
      case CoreFormula.Or(var formulas) -> save(Tag.OR, formulas, plan, out);
    }
  }

  static CoreFormula load(Plan plan, ByteReader in) {
    return switch (Tag.values()[in.readBelow(Tag.values().length)]) {
      case UNKNOWN -> CoreFormula.Truth.UNKNOWN;
      case COUNT ->
          new CoreFormula.Count(
              (int) in.readZigzag(), in.readZigzag(), in.readZigzag(), in.readZigzag());
      case NODES ->
          new CoreFormula.Nodes(
              (int) in.readZigzag(), in.readZigzag() == 1, in.readZigzag(), in.readZigzag());
      case UNTIL ->
          new CoreFormula.Until(
              operands(plan, in), in.readZigzag(), in.readZigzag(), in.readZigzag());
      case UNLESS -> new CoreFormula.Unless(operands(plan, in), in.readZigzag());
      case SINCE ->
          new CoreFormula.Since(
              operands(plan, in), in.readZigzag(), in.readZigzag(), in.readZigzag());
      case NOT -> new CoreFormula.Not((CoreFormula.TemporalLiteral) loadAll(plan, in).getFirst());
      case AND -> new CoreFormula.And(loadAll(plan, in));
      case OR -> new CoreFormula.Or(loadAll(plan, in));
    };
  }

  private static void save(Tag tag, ByteWriter out, long... numbers) {
    out.writeVarint(tag.ordinal());
    for (long number : numbers) {
      out.writeZigzag(number);
    }
  }

  private static void save(Tag tag, List<CoreFormula> formulas, Plan plan, ByteWriter out) {
    save(tag, out);
    out.writeVarint(formulas.size());
    formulas.forEach(formula -> save(formula, plan, out));
  }

  private static List<CoreFormula> loadAll(Plan plan, ByteReader in) {
    List<CoreFormula> formulas = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      formulas.add(load(plan, in));
    }
    return formulas;
  }

  private static Operands operands(Plan plan, ByteReader in) {
    return plan.operands().get((int) in.readZigzag());
  }
}
