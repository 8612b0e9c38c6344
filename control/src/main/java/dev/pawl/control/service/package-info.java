/** What the catalog's leader does with clients' requests. */
@NullMarked
package dev.pawl.control.service;

import org.jspecify.annotations.NullMarked;
