/** Takes backups of a running cluster, checks them, and makes a new cluster's folders from one. */
package obligo.cli.backup;
