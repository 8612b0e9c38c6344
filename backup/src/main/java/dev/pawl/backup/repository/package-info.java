/** The objects of backups, in a directory or in S3. */
@NullMarked
package dev.pawl.backup.repository;

import org.jspecify.annotations.NullMarked;
