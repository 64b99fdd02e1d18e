/** What a ledger or a subscriber embeds. */
package obligo.client;
