package obligo.monitor.protocol;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.DetachedTemplate;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Query;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Subformula;
import obligo.monitor.plan.Template;
import obligo.monitor.protocol.MessageModel.Field;
import org.jspecify.annotations.Nullable;

/** Spells out templates and sets of nodes, the first time that a session carries them. */
final class TemplateCodec {
  // Each part of a template has a context of its own.
  private static final int VERSION = 1;
  private static final int COUNT = 2;
  private static final int INDEX = 3;
  private static final int FIRST = 4;
  private static final int LAST = 5;
  private static final int LIMIT = 6;
  private static final int FIELDS = 7;
  private static final int DUE = 8;
  private static final int CHOICE = 9;

  private final MessageModel model;
  private final Plans plans;

  TemplateCodec(MessageModel model, Plans plans) {
    this.model = model;
    this.plans = plans;
  }

  Template attach(DetachedTemplate template) {
    return template.attach(plans);
  }

  Template code(@Nullable Template given) {
    Template template = given == null ? Template.WATERMARK : given;
    Subformula formula = template.formula();
    int version = version(template.version());
    if (choice(formula != null)) {
      return query(version, formula, Subformula.class).template();
    }
    AtomQuery atom =
        choice(template.atom() != null) ? query(version, template.atom(), AtomQuery.class) : null;
    List<Selector> selectors = new ArrayList<>();
    int count = model.atMost(Field.RARE, COUNT, Integer.MAX_VALUE, template.selectors());
    model.require(
        count == 0 || count <= plans.version(version).indexes().size(), "a template is too long");
    for (int slot = 0; slot < count; slot++) {
      selectors.add(code(version, given == null ? null : given.selector(slot)));
    }
    long due = offset(DUE, template.due());
    boolean filterable = choice(template.filterable());
    if (given != null) {
      return given;
    }
    model.require(
        atom == null || (count == 1 && selectors.getFirst().index().equals(atom.index())),
        "a template is of the wrong kind");
    var read = new Template(version, selectors, due, filterable, atom);
    return count == 0 ? read : plans.version(version).intern(read);
  }

  NodeSet code(@Nullable NodeSet given) {
    int size =
        1
            + model.atMost(
                Field.MEMBER_STEP, 1, model.nodes() - 1, given == null ? 0 : given.size() - 1);
    int[] nodes = new int[size];
    nodes[0] = model.node(0, given == null ? 0 : given.get(0));
    for (int i = 1; i < size; i++) {
      int step = given == null ? 0 : given.get(i) - nodes[i - 1] - 1;
      nodes[i] = nodes[i - 1] + 1 + model.atMost(Field.MEMBER_STEP, 0, model.nodes(), step);
      model.require(nodes[i] < model.nodes(), "a node is unknown");
    }
    return given != null ? given : plans.intern(NodeSet.of(nodes));
  }

  int version(int version) {
    return 1 + model.atMost(Field.RARE, VERSION, plans.latestVersion() - 1, version - 1);
  }

  Index index(int version, @Nullable Index index) {
    Plan plan = plans.version(version);
    int number = index == null ? 0 : plan.numberOf(index);
    return plan.indexes().get(model.atMost(Field.RARE, INDEX, plan.indexes().size() - 1, number));
  }

  private <Q extends Query> Q query(int version, @Nullable Q given, Class<Q> kind) {
    Plan plan = plans.version(version);
    long id = model.raw(MessageModel.bitsFor(plan.queries()), given == null ? 0 : given.id());
    model.require(
        id < plan.queries() && kind.isInstance(plan.query((int) id)), "a query is unknown");
    return kind.cast(plan.query((int) id));
  }

  private Selector code(int version, @Nullable Selector given) {
    return new Selector(
        index(version, given == null ? null : given.index()),
        offset(FIRST, given == null ? 0 : given.first()),
        offset(LAST, given == null ? 0 : given.last()),
        model.atMost(Field.RARE, LIMIT, Short.MAX_VALUE, given == null ? 0 : given.limit()),
        model.signed(Field.RARE, FIELDS, given == null ? 0 : given.fields()),
        choice(given != null && given.byNode()));
  }

  private long offset(int context, long epochs) {
    long coded = model.signed(Field.RARE, context, epochs);
    model.require(coded >= -FOREVER && coded <= FOREVER, "a window is out of range");
    return coded;
  }

  private boolean choice(boolean value) {
    return model.atMost(Field.RARE, CHOICE, 1, value ? 1 : 0) == 1;
  }
}
