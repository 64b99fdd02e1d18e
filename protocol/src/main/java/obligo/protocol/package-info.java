/**
 * What monitors ask each other, and what they answer. Owners, settlers and hubs meet only through
 * these types. {@link obligo.protocol.Answers} states the one invariant that verdicts rest on.
 */
package obligo.protocol;
