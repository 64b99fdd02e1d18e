package obligo.monitor.plan;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A template that names its query by number, and so does not keep its plan from being collected.
 * This is what a session remembers. Two are equal if their templates are.
 */
public final class DetachedTemplate {
  private static final int NO_QUERY = -1;

  /** The template without its query. */
  private final Template bare;

  private final int query;

  /** Only a cache: a thread that does not see it looks the template up again. */
  private @Nullable WeakReference<Template> attached;

  DetachedTemplate(Template template) {
    Query named = template.formula() != null ? template.formula() : template.atom();
    query = named == null ? NO_QUERY : named.id();
    bare =
        named == null
            ? template
            : new Template(
                template.version(), selectorsOf(template), template.due(), template.filterable());
    attached = new WeakReference<>(template);
  }

  public boolean filterable() {
    return bare.filterable();
  }

  /** The template, whose query is that of the plan which these have for its version now. */
  public Template attach(Plans plans) {
    if (query == NO_QUERY) {
      return bare;
    }
    WeakReference<Template> known = attached;
    Template template = known == null ? null : known.get();
    if (template == null) {
      Plan plan = plans.version(bare.version());
      template =
          switch (plan.query(query)) {
            case Subformula formula -> formula.template();
            case AtomQuery atom ->
                plan.intern(
                    new Template(
                        bare.version(), selectorsOf(bare), bare.due(), filterable(), atom));
          };
      attached = new WeakReference<>(template);
    }
    return template;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof DetachedTemplate that && query == that.query && bare.equals(that.bare);
  }

  @Override
  public int hashCode() {
    return 31 * bare.hashCode() + query;
  }

  private static List<Selector> selectorsOf(Template template) {
    return IntStream.range(0, template.selectors()).mapToObj(template::selector).toList();
  }
}
