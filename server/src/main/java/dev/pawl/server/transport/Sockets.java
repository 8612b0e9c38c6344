package dev.pawl.server.transport;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.frames.NodeTrustManager;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.OpenFiles;
import dev.pawl.server.config.TlsFiles;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.FingerprintTrustManagerFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A node's I/O threads, socket options and TLS. Every port of the node is opened here, so the rule
 * that only a loopback address may go without TLS holds for all of them. Thread-safe.
 */
public final class Sockets implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 1500;
  private static final int KEEPALIVE_IDLE_SECONDS = 10;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 1;

  /** The time for which the kernel retransmits before it gives up an accepted connection. */
  private static final int INBOUND_USER_TIMEOUT_MILLIS = 30_000;

  /** Short, because retransmissions back off: after a partition a new connection is sooner. */
  private static final int OUTBOUND_USER_TIMEOUT_MILLIS = 5_000;

  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 2 << 20);
  private static final String TLS_PROTOCOL = "TLSv1.3";

  private final boolean hasEpoll = Epoll.isAvailable();
  private final Executor resolver =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("pawl-resolver").daemon().factory());
  private final EventLoopGroup ioThreads;
  private final @Nullable SslContext serverTls;
  private final @Nullable SslContext clientTls;

  Sockets(int threadCount, @Nullable TlsFiles tls) throws IOException {
    if (tls == null) {
      serverTls = null;
      clientTls = null;
    } else {
      tls.requireMatchingKey();
      try {
        serverTls =
            SslContextBuilder.forServer(tls.certificate().toFile(), tls.privateKey().toFile())
                .protocols(TLS_PROTOCOL)
                .build();
        clientTls =
            SslContextBuilder.forClient()
                .trustManager(NodeTrustManager.read(tls.caCertificate()))
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols(TLS_PROTOCOL)
                .build();
      } catch (IllegalArgumentException | GeneralSecurityException e) {
        throw new IOException(
            "cannot load the TLS files, which must be PEM in UTF-8: " + e.getMessage(), e);
      }
    }
    ioThreads =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("pawl-io"),
            hasEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /**
   * Listens on {@code address} until {@link #close}.
   *
   * @param initializer adds handlers to each accepted channel, after any TLS handler
   */
  public void listen(Address address, Consumer<Channel> initializer) throws IOException {
    InetSocketAddress socketAddress = address.resolve();
    if (serverTls == null && !requireNonNull(socketAddress.getAddress()).isLoopbackAddress()) {
      throw new IOException(
          address
              + " is not a loopback address, so it requires tls-certificate, tls-key and"
              + " tls-ca-certificate; 'pawl cluster init' generates them");
    }
    ChannelFuture bound =
        new ServerBootstrap()
            .group(ioThreads)
            .channel(hasEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new AcceptLimit(OpenFiles.readLimit().getMaxSocketsPerPort()))
            .childHandler(
                createInitializer(
                    INBOUND_USER_TIMEOUT_MILLIS,
                    channel -> {
                      if (serverTls != null) {
                        channel.pipeline().addLast(serverTls.newHandler(channel.alloc()));
                      }
                      initializer.accept(channel);
                    }))
            .bind(socketAddress)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
  }

  /**
   * Connects to a peer. Its certificate must have one of {@code fingerprints} or, if that is empty,
   * be valid for the host of {@code address}.
   */
  Future<Channel> connect(Address address, List<String> fingerprints, EventLoop ioThread) {
    Promise<Channel> result = ioThread.newPromise();
    resolver.execute(
        () -> {
          try {
            InetSocketAddress resolved = address.resolve();
            if (ioThread.isShuttingDown()) {
              return;
            }
            ChannelFuture connected =
                connectResolved(address, resolved, selectClientTls(fingerprints), ioThread);
            var _ =
                connected.addListener(
                    _ -> {
                      if (connected.isSuccess()) {
                        result.trySuccess(connected.channel());
                      } else {
                        result.tryFailure(connected.cause());
                      }
                    });
          } catch (IOException | RuntimeException e) {
            result.tryFailure(e);
          }
        });
    return result;
  }

  private @Nullable SslContext selectClientTls(List<String> fingerprints) throws SSLException {
    if (clientTls == null || fingerprints.isEmpty()) {
      return clientTls;
    }
    return SslContextBuilder.forClient()
        .trustManager(
            FingerprintTrustManagerFactory.builder("SHA-256").fingerprints(fingerprints).build())
        .endpointIdentificationAlgorithm(null)
        .protocols(TLS_PROTOCOL)
        .build();
  }

  private ChannelFuture connectResolved(
      Address address, InetSocketAddress resolved, @Nullable SslContext tls, EventLoop ioThread)
      throws IOException {
    if (tls == null && !requireNonNull(resolved.getAddress()).isLoopbackAddress()) {
      throw new IOException("it is not a loopback address, and TLS is not configured");
    }
    return new Bootstrap()
        .group(ioThread)
        .channel(hasEpoll ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        // Without it, a connection from an ephemeral port keeps a node from listening on that port.
        .option(ChannelOption.SO_REUSEADDR, true)
        .handler(
            createInitializer(
                OUTBOUND_USER_TIMEOUT_MILLIS,
                channel -> {
                  if (tls != null) {
                    channel
                        .pipeline()
                        .addLast(tls.newHandler(channel.alloc(), address.host(), address.port()));
                  }
                }))
        .connect(resolved);
  }

  EventLoop getNextIoThread() {
    return ioThreads.next();
  }

  @Override
  public void close() {
    ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static ChannelInitializer<Channel> createInitializer(
      int userTimeoutMillis, Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        channel
            .config()
            .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2 << 10, 8 << 10, 512 << 10));
        if (channel instanceof EpollSocketChannel socket) {
          socket
              .config()
              .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
              .setTcpKeepIntvl(KEEPALIVE_INTERVAL_SECONDS)
              .setTcpUserTimeout(userTimeoutMillis);
        }
        initializer.accept(channel);
      }
    };
  }
}
