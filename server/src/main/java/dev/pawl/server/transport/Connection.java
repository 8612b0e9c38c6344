package dev.pawl.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A channel that carries frames. It starts with a handshake, which has a timeout and a small frame
 * limit, and passes events to the listener of its current phase. Only its I/O thread calls it.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  /** One phase of a connection. An exception from any method closes the connection. */
  interface Listener {
    void onFrame(byte[] frame);

    /** Runs after each read from the socket, whether or not it has completed a frame. */
    default void onBytesRead() {}

    default void onWritabilityChanged() {}

    /** Runs last; {@code failure} is null if the other side has closed the connection. */
    void onClosed(@Nullable String failure);
  }

  private final Channel channel;
  private final FrameReader reader = new FrameReader();
  private final Queue<ByteBuf> unreadInput = new ArrayDeque<>();
  private final Future<?> handshakeTimeout;
  private @Nullable Listener listener;
  private @Nullable String failure;

  Connection(Channel channel, long handshakeTimeoutMillis) {
    this.channel = channel;
    handshakeTimeout =
        channel
            .eventLoop()
            .schedule(
                () -> abort("the handshake took more than " + handshakeTimeoutMillis + " ms"),
                handshakeTimeoutMillis,
                TimeUnit.MILLISECONDS);
  }

  Channel getChannel() {
    return channel;
  }

  FrameReader getReader() {
    return reader;
  }

  void setListener(Listener listener) {
    this.listener = listener;
  }

  void completeHandshake(Listener nextListener) {
    handshakeTimeout.cancel(false);
    listener = nextListener;
  }

  void writeHandshakeFrame(byte[] frame) {
    var _ = channel.writeAndFlush(encode(frame), channel.voidPromise());
  }

  /** Ignores further input, writes a last handshake frame, and closes the connection. */
  void refuse(byte[] frame, String reason) {
    failure = reason;
    var _ = channel.writeAndFlush(encode(frame)).addListener(ChannelFutureListener.CLOSE);
  }

  /** Closes the socket at once, without the TLS shutdown, which would wait for a stalled reader. */
  void abort(String reason) {
    if (failure == null) {
      failure = reason;
    }
    if (channel.isOpen()) {
      var _ = channel.pipeline().firstContext().close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    unreadInput.add(input.retain());
    readFrames();
    getListener().onBytesRead();
  }

  /** Reads until a frame is not admitted. The listener must then stop the channel's reads. */
  void readFrames() {
    while (!unreadInput.isEmpty()) {
      ByteBuf input = unreadInput.element();
      byte[] frame = failure == null ? reader.read(input) : null;
      if (frame != null) {
        getListener().onFrame(frame);
      } else if (failure == null && input.isReadable()) {
        return;
      } else {
        unreadInput.remove().release();
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // Netty fires this event inside a write or a flush, so the listener would be re-entered.
    context.executor().execute(() -> getListener().onWritabilityChanged());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    handshakeTimeout.cancel(false);
    unreadInput.forEach(ByteBuf::release);
    unreadInput.clear();
    reader.discardPartialFrame();
    getListener().onClosed(failure);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    abort(describe(error));
    if (error instanceof Error) {
      Thread thread = Thread.currentThread();
      requireNonNull(thread.getUncaughtExceptionHandler()).uncaughtException(thread, error);
    }
  }

  /** Returns a reason for the log, without any bytes from the connection. */
  static String describe(Throwable error) {
    return switch (error) {
      case DecoderException wrapper when wrapper.getCause() != null -> describe(wrapper.getCause());
      case NotSslRecordException _ -> "this side uses TLS and the other does not";
      case SSLException wrapper when wrapper.getCause() != null ->
          "TLS failed: " + describe(wrapper.getCause());
      default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
    };
  }

  private ByteBuf encode(byte[] frame) {
    return channel.alloc().ioBuffer().writeIntLE(frame.length).writeBytes(frame);
  }

  private Listener getListener() {
    return requireNonNull(listener, "listener");
  }
}
