package dev.pawl.bench.tenants;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Oracle;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rules outside Pawl's sandbox: in Node, and as native Rust and Go. It starts one process
 * for each language that it needs.
 *
 * <p>A frame on a process's standard input or output is a type byte, a big-endian 32-bit size, and
 * that many bytes. The process writes only in answer to {@code E}, so neither side can block the
 * other.
 *
 * <pre>
 * M  to it    The module: the rule's name, a line break, and RuleVariant.describeForOracle
 * K  to it    The key of a new instance of that module
 * I  to it    A message's payload
 * E  to it    The end of the instance
 * O  from it  An output
 * S  from it  The state, which ends the answer
 * </pre>
 */
final class ProcessOracle implements Oracle {
  private static final int BUFFER_BYTES = 1 << 16;

  private final Map<Language, Child> children = new EnumMap<>(Language.class);
  private final TenantsWorkload workload;
  private @Nullable Child current;
  private @Nullable Consumer<byte[]> outputs;

  private static final class Child {
    final Process process;
    final DataOutputStream requests;
    final DataInputStream answers;
    @Nullable RuleVariant variant;

    Child(Process process) {
      this.process = process;
      requests =
          new DataOutputStream(new BufferedOutputStream(process.getOutputStream(), BUFFER_BYTES));
      answers = new DataInputStream(process.getInputStream());
    }

    void writeFrame(char type, byte[] bytes, int size) throws IOException {
      requests.writeByte(type);
      requests.writeInt(size);
      requests.write(bytes, 0, size);
    }

    void writeFrame(char type, String text) throws IOException {
      byte[] bytes = text.getBytes(UTF_8);
      writeFrame(type, bytes, bytes.length);
    }
  }

  ProcessOracle(TenantsWorkload workload) {
    this.workload = workload;
  }

  @Override
  public void startInstance(int key, int moduleIndex, Consumer<byte[]> outputs)
      throws IOException, InterruptedException {
    RuleVariant variant = workload.getVariant(workload.getStream(key), moduleIndex);
    Language language = variant.rule().getLanguage();
    Child child = children.get(language);
    if (child == null) {
      var builder = new ProcessBuilder(OraclePrograms.SHARED.getCommand(language));
      child = new Child(builder.redirectError(Redirect.INHERIT).start());
      children.put(language, child);
    }
    if (!variant.equals(child.variant)) {
      child.variant = variant;
      child.writeFrame('M', variant.rule() + "\n" + variant.describeForOracle());
    }
    child.writeFrame('K', Keys.formatName(key));
    current = child;
    this.outputs = outputs;
  }

  @Override
  public void apply(byte[] payload, int size) throws IOException {
    requireNonNull(current).writeFrame('I', payload, size);
  }

  @Override
  public byte[] finishInstance() throws IOException {
    Child child = requireNonNull(current);
    child.writeFrame('E', "");
    child.requests.flush();
    try {
      while (true) {
        byte type = child.answers.readByte();
        byte[] bytes = new byte[child.answers.readInt()];
        child.answers.readFully(bytes);
        if (type == 'S') {
          return bytes;
        }
        requireNonNull(outputs).accept(bytes);
      }
    } catch (EOFException e) {
      throw new IOException("the oracle exited while it ran " + child.variant, e);
    }
  }

  @Override
  public void close() {
    children.values().forEach(child -> child.process.destroy());
  }
}
