package dev.pawl.server.heap;

import dev.pawl.protocol.node.Pool;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A part of the heap: its budget, and what is charged to it. Thread-safe.
 *
 * @param capacityBytes may be less than the sum of the children's, which then share it
 */
public record Account(
    String name, long capacityBytes, LongSupplier ownBytes, List<Account> children) {
  public static Account createLeaf(String name, long capacityBytes, LongSupplier usedBytes) {
    return new Account(name, capacityBytes, usedBytes, List.of());
  }

  public static Account createLeaf(Pool pool) {
    return createLeaf(
        pool.getName(),
        pool.getCapacity() * pool.getUnitBytes(),
        () -> pool.getUsedAmount() * pool.getUnitBytes());
  }

  public static Account createParent(String name, long capacityBytes, List<Account> children) {
    return new Account(name, capacityBytes, () -> 0, children);
  }

  /** Creates an account whose children each have their whole capacity. */
  public static Account createSum(String name, Account... children) {
    return createParent(
        name, Stream.of(children).mapToLong(Account::capacityBytes).sum(), List.of(children));
  }

  public long getUsedBytes() {
    return ownBytes.getAsLong() + children.stream().mapToLong(Account::getUsedBytes).sum();
  }

  /** Returns this account and all below it, each named by its path. */
  public Stream<Account> streamTree() {
    return Stream.concat(
        Stream.of(this),
        children.stream()
            .flatMap(Account::streamTree)
            .map(
                it ->
                    new Account(name + "/" + it.name, it.capacityBytes, it.ownBytes, it.children)));
  }
}
