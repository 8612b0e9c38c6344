/** JavaScript modules, as images of an engine. */
@NullMarked
package dev.pawl.sandbox.script;

import org.jspecify.annotations.NullMarked;
