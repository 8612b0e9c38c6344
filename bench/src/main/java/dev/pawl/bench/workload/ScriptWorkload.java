package dev.pawl.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code script} workload: a small JavaScript rule on the payloads of {@code json}. */
final class ScriptWorkload extends JsonWorkload {
  private static final int LIMIT_KPH = 120;
  private static final List<String> OPERATORS = List.of("+", "-", "^");

  /** The expression with which a tenant folds reports into an order-sensitive digest. */
  private record Digest(String innerOperator, int factor, String outerOperator, int operand) {
    int fold(int digest, int time) {
      return applyOperator(
          outerOperator, applyOperator(innerOperator, digest, time) * factor, operand);
    }

    private static int applyOperator(String operator, int left, int right) {
      return switch (operator) {
        case "+" -> left + right;
        case "-" -> left - right;
        default -> left ^ right;
      };
    }
  }

  ScriptWorkload(long seed, int keyCount, int tenantCount) {
    super(seed, keyCount, tenantCount);
  }

  @Override
  JsonGuest getGuest(int tenant) {
    return JsonGuest.SPEEDING;
  }

  @Override
  public byte[] createModule(int tenant, int moduleIndex) {
    Digest digest = createDigest(tenant);
    return """
      export function onMessage(message, context) {
        const report = message.json();
        const state = context.state;
        state.digest = (Math.imul((state.digest ?? 0) %s report.time, %s) %s %s) | 0;
        state.max_speed_kph = Math.max(state.max_speed_kph ?? 0, report.speed_kph);
        if (report.speed_kph > %s) {
          context.emit(encodeAlert({ alert: "speeding", speed_kph: report.speed_kph }, report.sent_at));
        }
      }

      function encodeAlert(alert, sendTime) {
        const text = JSON.stringify(alert);
        const bytes = new Uint8Array(text.length + 8);
        for (let index = 0; index < text.length; index++) bytes[index] = text.charCodeAt(index);
        new DataView(bytes.buffer).setBigInt64(text.length, BigInt(sendTime), true);
        return bytes;
      }
      """
        .formatted(
            digest.innerOperator, digest.factor, digest.outerOperator, digest.operand, LIMIT_KPH)
        .getBytes(US_ASCII);
  }

  @Override
  public InstanceModel createModel(int key, int moduleIndex) {
    return new Model(createDigest(getTenant(key)));
  }

  private Digest createDigest(int tenant) {
    long random = GuestMath.getRandom(getProgram(tenant).evaluate(0), 0);
    return new Digest(
        OPERATORS.get(Math.floorMod(random, OPERATORS.size())),
        (int) random | 1,
        OPERATORS.get(Math.floorMod(random >> 8, OPERATORS.size())),
        (int) (random >>> 33));
  }

  private static final class Model implements InstanceModel {
    private final Digest expression;
    private int digest;
    private long maxSpeedKph;

    Model(Digest expression) {
      this.expression = expression;
    }

    @Override
    public byte @Nullable [] apply(byte[] payload) {
      JsonReport report = JsonReport.parse(payload);
      digest = expression.fold(digest, (int) report.timeSeconds());
      maxSpeedKph = Math.max(maxSpeedKph, report.speedKph());
      return report.speedKph() > LIMIT_KPH
          ? GuestMath.createOutput(
              "{\"alert\":\"speeding\",\"speed_kph\":" + report.speedKph() + "}", report.sendTime())
          : null;
    }

    @Override
    public byte[] getState() {
      return ("{\"digest\":" + digest + ",\"max_speed_kph\":" + maxSpeedKph + "}")
          .getBytes(US_ASCII);
    }
  }
}
