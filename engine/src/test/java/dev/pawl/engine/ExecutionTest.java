package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.Checkpoint;
import dev.pawl.engine.log.EntryHeader;
import dev.pawl.engine.log.EntryWriter;
import dev.pawl.engine.log.InputCursor;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what a message's callbacks leave in the log. */
class ExecutionTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  void replicaAppliesEntriesWithoutTheirInputs() {
    fixture.catalog.addModule(1, "second");
    fixture.restart();
    fixture.send(1, "k", "random; emit x");
    fixture.send(1, "k", "trap no");
    String state = fixture.getState("k");

    fixture.replica.log.replaceAll(
        entry -> Arrays.copyOf(entry, RecordCursor.getRecordsEnd(entry)));
    fixture.restart();

    assertThat(fixture.replica.log)
        .noneMatch(entry -> new String(entry, UTF_8).contains("random; emit x"));
    assertThat(fixture.getState("k")).isEqualTo(state);
    assertThat(fixture.readOutputs()).containsExactly("x", "x");
    assertThat(fixture.listDeadLetters())
        .extracting(letter -> new String(letter.input(), UTF_8))
        .containsExactly("trap no", "trap no");
  }

  @Test
  void eachModuleOfAMessageHasItsOwnSeedAndReplays() {
    fixture.changeCatalog(catalog -> catalog.addModule(1, "second"));
    fixture.send(1, "k", "random; random");
    fixture.send(1, "k", "append a");
    fixture.send(1, "k", "random");

    assertThat(fixture.call(new GetInstance(1, "second", "k")).state())
        .isNotEqualTo(fixture.getInstance("k").state());
    assertThat(List.of("m", "second"))
        .allMatch(module -> fixture.call(new ReplayInstance(1, module, "k")).isMatch());
  }

  /** Release 0.1.0 logged such a timer as consumed, and later ones log it as trapped. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timerWithoutExportReplaysAsItWasRecorded(boolean isTrapped) throws InvalidModuleException {
    EntryWriter writer = new EntryWriter();
    writer.open(new EntryHeader(0, 0, 0, 0));
    Invocation timer = new Invocation().setEvent(Callback.TIMER, 1, new Slice());
    writer.writeCheckpoint(new Checkpoint().open(1, 1, timer).setOutcome(isTrapped, new byte[0]));
    byte[] entry = writer.close();
    RecordCursor record = new RecordCursor().openEntry(entry);
    record.advance();
    WasmRuntime runtime = new WasmRuntime();
    byte[] wasm =
        WatCompiler.compile(
            "(module (memory (export \"memory\") 1) (func (export \"on_message\")))");

    DetachedInstance.Result result =
        new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY)
            .run(
                new CallbackContext(runtime.createExecutor()),
                runtime.load(wasm),
                "m",
                new InputCursor(entry).copyInvocation(record),
                CallbackContext.LogSink.DISCARD);

    assertThat(result.trap() != null).isEqualTo(isTrapped);
  }

  @Test
  void messagesOfExistingInstancesDoNotConsumeGenerations() {
    fixture.send(1, "first", "append a");
    for (int count = 0; count < 10; count++) {
      fixture.send(1, "first", "append a");
    }
    fixture.send(1, "second", "append a");

    assertThat(fixture.getInstance("second").generation())
        .isEqualTo(fixture.getInstance("first").generation() + 1);
  }

  @Test
  void replicaRefusesAnEntryThatDoesNotStartAtItsPosition() {
    fixture.send(1, "first", "append a");
    fixture.send(1, "second", "append a");
    fixture.replica.log.remove(fixture.replica.log.size() - 2);

    assertThatThrownBy(fixture::restart).hasMessageContaining("starts at position");
  }
}
