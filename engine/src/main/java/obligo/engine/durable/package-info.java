/**
 * The durable path: instances that stay open for long, and their obligations, as rows of a state
 * store. Only a match or a deadline touches a row, so the heap and the work of an epoch do not grow
 * with what is open. journal/mechanisms/durable-path.md says how it survives a crash.
 */
package obligo.engine.durable;
