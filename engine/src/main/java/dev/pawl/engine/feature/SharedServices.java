package dev.pawl.engine.feature;

import java.util.HashMap;
import java.util.Map;

/** What the features of one term provide to the features that start after them. */
public final class SharedServices {
  private final Map<Class<?>, Object> servicesByType = new HashMap<>();

  /** Returns {@code service}. */
  public <T> T provide(T service) {
    servicesByType.put(service.getClass(), service);
    return service;
  }

  public <T> T get(Class<T> type) {
    Object service = servicesByType.get(type);
    if (service == null) {
      throw new IllegalStateException("no earlier feature provides " + type.getName());
    }
    return type.cast(service);
  }
}
