package obligo.cli;

import java.util.concurrent.Callable;

/**
 * A command of {@code ./obligo}: a class with picocli's {@code @Command}. Modules that depend on
 * this one add theirs by listing them in {@code META-INF/services/obligo.cli.Subcommand}.
 *
 * <p>It returns its exit status, or throws {@link obligo.model.BadInput} for 2, or anything else
 * for 1. Either way the user sees only the message.
 */
public interface Subcommand extends Callable<Integer> {}
