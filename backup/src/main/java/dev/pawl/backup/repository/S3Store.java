package dev.pawl.backup.repository;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** Objects in a bucket. The AWS SDK finds the credentials, the region and the endpoint. */
final class S3Store implements ObjectStore {
  static final String SCHEME = "s3://";

  private final String target;
  private final String bucket;
  private final String prefix;
  private final S3Client client;

  /** Learned from replies, since asking the bucket would need another permission. */
  private volatile boolean isVersioned;

  S3Store(String target) {
    this(target, UnaryOperator.identity());
  }

  S3Store(String target, UnaryOperator<S3ClientBuilder> customizer) {
    this.target = target;
    String path = target.substring(SCHEME.length()) + (target.endsWith("/") ? "" : "/");
    int bucketLength = path.indexOf('/');
    if (bucketLength < 1) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "target '" + target + "' names no bucket");
    }
    bucket = path.substring(0, bucketLength);
    prefix = path.substring(bucketLength + 1);
    // Servers other than Amazon's often lack host names for buckets, and trailing checksums.
    client =
        callSdk(
            () ->
                customizer
                    .apply(S3Client.builder())
                    .forcePathStyle(true)
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .build());
  }

  @Override
  public void writeObject(String name, byte[] content) {
    // Amazon requires a checksum in a bucket whose Object Lock has a default retention period.
    String md5 = Md5Utils.md5AsBase64(content);
    var response =
        callSdk(
            () ->
                client.putObject(
                    request -> request.bucket(bucket).key(prefix + name).contentMD5(md5),
                    RequestBody.fromBytes(content)));
    if (response.versionId() != null) {
      isVersioned = true;
    }
  }

  @Override
  public byte @Nullable [] readObject(String name) {
    try {
      var object = client.getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name));
      if (object.response().versionId() != null) {
        isVersioned = true;
      }
      return object.asByteArrayUnsafe();
    } catch (NoSuchKeyException _) {
      return null;
    } catch (RuntimeException e) {
      throw convertError(e);
    }
  }

  @Override
  public List<String> listNames(String directory) {
    return callSdk(
        () ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(prefix + directory))
                .contents()
                .stream()
                .map(S3Object::key)
                .map(key -> key.substring(prefix.length()))
                .toList());
  }

  @Override
  public void deleteObject(String name) {
    String key = prefix + name;
    try {
      if (Boolean.TRUE.equals(
          client.deleteObject(request -> request.bucket(bucket).key(key)).deleteMarker())) {
        isVersioned = true;
        deleteVersions(key);
      }
    } catch (RuntimeException e) {
      throw convertError(e);
    }
  }

  /** A deletion without a version always succeeds, and would hide a locked version. */
  @Override
  public void deleteUnlessLocked(String name) {
    if (!isVersioned) {
      deleteObject(name);
      return;
    }
    try {
      deleteVersions(prefix + name);
    } catch (RuntimeException e) {
      throw convertError(e);
    }
  }

  @Override
  public void purgeDeletedObjects(String directory, Predicate<String> isMatchingName) {
    if (!isVersioned) {
      return;
    }
    try {
      client
          .listObjectVersionsPaginator(request -> request.bucket(bucket).prefix(prefix + directory))
          .deleteMarkers()
          .stream()
          .filter(DeleteMarkerEntry::isLatest)
          .map(DeleteMarkerEntry::key)
          .filter(key -> isMatchingName.test(key.substring(prefix.length())))
          .toList()
          .forEach(this::deleteVersions);
    } catch (RuntimeException e) {
      throw convertError(e);
    }
  }

  /** The delete markers go last, since they hide the versions. */
  private void deleteVersions(String key) {
    ListObjectVersionsResponse listing =
        client.listObjectVersions(request -> request.bucket(bucket).prefix(key));
    Stream.concat(
            listing.versions().stream()
                .filter(version -> version.key().equals(key))
                .map(ObjectVersion::versionId),
            listing.deleteMarkers().stream()
                .filter(marker -> marker.key().equals(key))
                .map(DeleteMarkerEntry::versionId))
        .forEach(
            id -> client.deleteObject(request -> request.bucket(bucket).key(key).versionId(id)));
  }

  @Override
  public void close() {
    client.close();
  }

  private <T> T callSdk(Supplier<T> call) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      throw convertError(e);
    }
  }

  /** A provider of credentials may throw any exception, which the SDK does not wrap. */
  private UncheckedIOException convertError(RuntimeException error) {
    return new UncheckedIOException(new IOException(target + ": " + error.getMessage(), error));
  }
}
