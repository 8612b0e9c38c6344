/** The catalog leader's decisions on where replicas and leaders belong. */
@NullMarked
package dev.pawl.control.controller;

import org.jspecify.annotations.NullMarked;
