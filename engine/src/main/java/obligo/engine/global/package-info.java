/**
 * A hub's share of the rules of {@code on epoch} and {@code on start}. Each such rule asks once,
 * and is judged as the answers stream in.
 */
package obligo.engine.global;
