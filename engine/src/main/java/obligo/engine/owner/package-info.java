/** What all owners of instances share, at nodes and at hubs: the answers that they have had. */
package obligo.engine.owner;
