/**
 * Formulas and their progression. A {@link obligo.logic.Formula} reads numbered slots, {@link
 * obligo.logic.Facts} holds what has been answered for each slot, and the {@link
 * obligo.logic.Evaluator} turns the two into a {@link obligo.logic.Forecast}.
 *
 * <p>Nothing here knows of events, keys, peers or where state is kept.
 */
package obligo.logic;
