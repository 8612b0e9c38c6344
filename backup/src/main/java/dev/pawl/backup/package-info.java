/**
 * Creates backups of a running cluster, and restores them into one. Start with {@link
 * dev.pawl.backup.Backups}; docs/backups.md describes the protocol and the format.
 */
@NullMarked
package dev.pawl.backup;

import org.jspecify.annotations.NullMarked;
