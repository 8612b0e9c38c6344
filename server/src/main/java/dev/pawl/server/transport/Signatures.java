package dev.pawl.server.transport;

import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.protocol.NodeRequest.SignedEpoch;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HMACs with a shared secret. Each message begins with its purpose, so none serves another. */
public final class Signatures {
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private Signatures() {}

  public static byte[] computeMac(String secret, WireWriter message) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
      return mac.doFinal(message.toByteArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(MAC_ALGORITHM + " is not available", e);
    }
  }

  static SignedEpoch signEpoch(String secret, long clusterId, ClusterEpoch epoch) {
    WireWriter message = new WireWriter().writeString("EPOCH").writeLong(clusterId);
    RecordCodec.write(message, ClusterEpoch.class, epoch);
    return new SignedEpoch(epoch, computeMac(secret, message));
  }

  static boolean isAuthentic(List<String> secrets, long clusterId, SignedEpoch signed) {
    return secrets.stream()
        .map(secret -> signEpoch(secret, clusterId, signed.epoch()).signature())
        .anyMatch(expected -> MessageDigest.isEqual(expected, signed.signature()));
  }
}
