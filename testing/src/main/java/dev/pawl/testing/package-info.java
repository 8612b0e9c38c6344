/** JUnit extensions for the tests of every module. */
@NullMarked
package dev.pawl.testing;

import org.jspecify.annotations.NullMarked;
