package dev.pawl.bench.workload;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A workload whose payloads all have one size, and whose oracle is a Java model of its guests. */
public interface ModeledWorkload extends Workload {
  /** Creates the model of an instance that has received no message. */
  InstanceModel createModel(int key, int moduleIndex);

  @Override
  default Oracle createOracle() {
    return new Oracle() {
      private @Nullable InstanceModel model;
      private @Nullable Consumer<byte[]> outputs;

      @Override
      public void startInstance(int key, int moduleIndex, Consumer<byte[]> outputs) {
        model = createModel(key, moduleIndex);
        this.outputs = outputs;
      }

      @Override
      public void apply(byte[] payload, int size) {
        byte[] output = requireNonNull(model).apply(payload);
        if (output != null) {
          requireNonNull(outputs).accept(output);
        }
      }

      @Override
      public byte[] finishInstance() {
        return requireNonNull(model).getState();
      }
    };
  }
}
