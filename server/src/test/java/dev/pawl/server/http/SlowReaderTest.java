package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.pawl.protocol.node.Pool;
import dev.pawl.server.http.connection.ConnectionTable;
import dev.pawl.server.http.connection.HttpConnection;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** An event stream on a socket whose write timeout and TCP user timeout are short. */
@Timeout(60)
@EnabledOnOs(OS.LINUX)
class SlowReaderTest {
  private static final int TIMEOUT_MILLIS = 100;
  private static final int SOCKET_BUFFER_BYTES = 64 << 10;
  private static final String EVENTS = "data: x\n\n".repeat(200_000);

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final Socket reader = new Socket();
  private HttpConnection connection;
  private Exchange exchange;

  @BeforeEach
  void startRequest() throws IOException {
    CompletableFuture<HttpConnection> accepted = new CompletableFuture<>();
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .childOption(EpollChannelOption.TCP_USER_TIMEOUT, TIMEOUT_MILLIS)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    HttpConnection handler =
                        new HttpConnection(channel, Duration.ofMillis(TIMEOUT_MILLIS));
                    channel.pipeline().addLast(new HttpServerCodec(), handler);
                    accepted.complete(handler);
                  }
                })
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .syncUninterruptibly()
            .channel();
    reader.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
    reader.connect(listener.localAddress());
    reader.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
    connection = accepted.join();
    exchange =
        new Exchange(
            connection,
            new ConnectionTable(ResponseMemoryTest.createSmallPools()),
            new Pool("bytes", 1));
  }

  @AfterEach
  void closeSockets() throws IOException {
    reader.close();
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void readerThatPausesForLongerThanTheTimeoutsGetsEveryEvent() throws Exception {
    exchange.setTokenCheck(() -> true);
    FutureTask<String> response =
        new FutureTask<>(
            () -> {
              Thread.sleep(20 * TIMEOUT_MILLIS);
              return new String(reader.getInputStream().readAllBytes(), UTF_8);
            });
    Thread.ofVirtual().start(response);

    exchange.writeEvents(EVENTS);
    exchange.finishRequest();
    connection.close();

    assertThat(response.get().endsWith("\r\n\r\n" + EVENTS)).isTrue();
  }

  @Test
  void stalledStreamEndsOnceItsTokenIsRevoked() {
    exchange.setTokenCheck(() -> false);

    assertThatIOException().isThrownBy(() -> exchange.writeEvents(EVENTS));
  }
}
