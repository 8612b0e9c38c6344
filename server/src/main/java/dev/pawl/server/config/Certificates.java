package dev.pawl.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.input.InputText;
import dev.pawl.protocol.frames.NodeTrustManager;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Generates a cluster's certificate authority and its nodes' certificates, as PEM files. */
final class Certificates {
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;

  private Certificates() {}

  /** The files of a certificate and its private key. */
  record KeyFiles(Path certificate, Path privateKey) {}

  static void writeAuthority(String clusterId, KeyFiles output) throws IOException {
    try {
      KeyPair keys = generateKeyPair();
      X500Name name = new X500Name("CN=Pawl cluster " + clusterId);
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      signAndWrite(builder, keys.getPrivate(), keys, output);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot generate " + output.certificate() + ": " + e.getMessage(), e);
    }
  }

  /** Writes a server certificate that is valid for {@code host}, a DNS name or an IP address. */
  static void writeNodeCertificate(KeyFiles authority, int nodeId, String host, KeyFiles output)
      throws IOException {
    X509CertificateHolder issuer = readPem(authority.certificate(), X509CertificateHolder.class);
    PrivateKey issuerKey =
        new JcaPEMKeyConverter()
            .getPrivateKey(readPem(authority.privateKey(), PrivateKeyInfo.class));
    boolean isIpAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    GeneralName name =
        new GeneralName(
            isIpAddress ? GeneralName.iPAddress : GeneralName.dNSName,
            host.replaceFirst("\\.$", ""));
    try {
      KeyPair keys = generateKeyPair();
      X509v3CertificateBuilder builder =
          createBuilder(issuer.getSubject(), new X500Name("CN=Pawl node " + nodeId), keys)
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth));
      signAndWrite(builder, issuerKey, keys, output);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot generate " + output.certificate() + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether {@code bundle} contains the first certificate of {@code file}. */
  static boolean containsCertificate(Path bundle, Path file) throws IOException {
    try {
      return NodeTrustManager.readCertificates(bundle)
          .contains(NodeTrustManager.readCertificates(file).getFirst());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load " + bundle + " or " + file + ": " + e.getMessage(), e);
    }
  }

  static void requireMatchingKey(KeyFiles files) throws IOException {
    JcaPEMKeyConverter converter = new JcaPEMKeyConverter();
    PrivateKey key = converter.getPrivateKey(readPem(files.privateKey(), PrivateKeyInfo.class));
    X509CertificateHolder certificate = readPem(files.certificate(), X509CertificateHolder.class);
    String mismatch =
        files.privateKey() + " is not the key of the certificate " + files.certificate();
    try {
      Signature signature =
          Signature.getInstance(
              switch (key) {
                case ECKey _ -> "SHA256withECDSA";
                case RSAKey _ -> "SHA256withRSA";
                default -> key.getAlgorithm();
              });
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(converter.getPublicKey(certificate.getSubjectPublicKeyInfo()));
      if (!signature.verify(signed)) {
        throw new IOException(mismatch);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(mismatch + ": " + e.getMessage(), e);
    }
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(VALIDITY)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static void signAndWrite(
      X509v3CertificateBuilder builder, PrivateKey issuerKey, KeyPair keys, KeyFiles output)
      throws IOException, OperatorCreationException {
    X509CertificateHolder certificate =
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
    Secrets.writeFile(
        output.privateKey(), encodePem(new JcaPKCS8Generator(keys.getPrivate(), null)));
    Files.writeString(output.certificate(), encodePem(certificate));
  }

  private static String encodePem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (InputStream input = Files.newInputStream(file);
        PEMParser parser = new PEMParser(InputText.decode(input, UTF_8))) {
      for (Object value; (value = parser.readObject()) != null; ) {
        Object content = value instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : value;
        if (type.isInstance(content)) {
          return type.cast(content);
        }
      }
      throw new IOException(file + " does not hold a PEM-encoded " + type.getSimpleName());
    }
  }
}
