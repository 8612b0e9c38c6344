/** A sequential model of the catalog, and the check that a history of answers fits it. */
@NullMarked
package dev.pawl.verify.simulation.catalog;

import org.jspecify.annotations.NullMarked;
