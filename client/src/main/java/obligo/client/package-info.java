/**
 * What a ledger, a subscriber or an operator's tool embeds. It speaks the public HTTP API, and
 * knows nothing of rules. Start from {@link obligo.client.Endpoints}.
 */
package obligo.client;
