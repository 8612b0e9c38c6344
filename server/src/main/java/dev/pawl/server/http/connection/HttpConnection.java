package dev.pawl.server.http.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Blocking reads and writes on a channel, for the connection's virtual thread. The channel is read
 * only on demand, so a client cannot send faster than its requests are handled.
 *
 * <p>Waking a thread costs more than the rest of a small request. So such a request neither waits
 * for its response to be written, nor sets a timer of its own.
 */
public final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** What a connection may hold without a charge. It covers the heads of ordinary requests. */
  private static final int UNCHARGED_BYTES = 16 << 10;

  /** The decoder gets its input in slices of this size, between which its memory is checked. */
  private static final int SLICE_BYTES = 4 << 10;

  /** A head's text is held once as strings, and in a line buffer that doubles and never shrinks. */
  private static final int TEXT_COPY_COUNT = 3;

  private static final int HEAD_OVERHEAD_BYTES = 512;
  private static final int HEADER_OVERHEAD_BYTES = 128;
  private static final int CHUNK_OVERHEAD_BYTES = 64;

  sealed interface Event {}

  private record Head(HttpRequest request, long sizeBytes) implements Event {}

  /** A part of a request's body. */
  public record Chunk(byte[] bytes, boolean isLast) implements Event {}

  private record EndOfInput() implements Event {}

  private record TimerExpiry() implements Event {}

  /** Netty closes a channel that is read after the end of its input. */
  private static final class ReadGuard extends ChannelOutboundHandlerAdapter {
    @Override
    public void read(ChannelHandlerContext context) {
      if (!(context.channel() instanceof DuplexChannel socket && socket.isInputShutdown())) {
        context.read();
      }
    }
  }

  /** Closes the connection if what the decoder makes of its input exceeds the owner's share. */
  private final class InputMeter extends SimpleChannelInboundHandler<ByteBuf> {
    private long peakBytes = UNCHARGED_BYTES;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
      while (input.isReadable() && isOpen()) {
        int sliceBytes = Math.min(input.readableBytes(), SLICE_BYTES);
        undecodedBytes += sliceBytes;
        context.fireChannelRead(input.readRetainedSlice(sliceBytes));
        long sizeBytes = queuedBytes.get() + TEXT_COPY_COUNT * undecodedBytes;
        if (sizeBytes > peakBytes) {
          peakBytes = sizeBytes;
          if (!memoryCheck.test(peakBytes - UNCHARGED_BYTES)) {
            close();
          }
        }
      }
    }
  }

  private final Channel channel;
  private final Duration writeTimeout;
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

  /** Serves every read until it expires, since their deadlines never decrease. */
  private volatile @Nullable Future<?> readTimer;

  private @Nullable ChannelFuture lastWrite;

  /** The memory of {@link #events}, without the bytes of bodies. */
  private final AtomicLong queuedBytes = new AtomicLong();

  // Only the channel's thread uses these three.
  /** The body's bytes from the current read, which become one {@link Chunk}. */
  private @Nullable ByteArrayOutputStream pendingBody;

  private long undecodedBytes;
  private LongPredicate memoryCheck = _ -> true;

  /** The HTTP codec, and then this handler, must be added to the end of the pipeline. */
  public HttpConnection(Channel channel, Duration writeTimeout) {
    this.channel = channel;
    this.writeTimeout = writeTimeout;
    // A client that shuts its output down after a request still reads the response.
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    // The meter follows TLS, whose records would otherwise count as undecoded heads.
    channel.pipeline().addFirst(new ReadGuard()).addLast(new InputMeter());
  }

  /** {@code memoryCheck} gets each new peak of the memory for heads, and may refuse it. */
  public void setMemoryCheck(LongPredicate memoryCheck) {
    this.memoryCheck = memoryCheck;
  }

  public HttpRequest readHead(long deadlineNanos) throws IOException {
    if (takeEvent(deadlineNanos) instanceof Head(HttpRequest request, _)) {
      awaitWrite(() -> false);
      return request;
    }
    throw new IOException("the connection has no further request");
  }

  public Chunk readChunk(long deadlineNanos) throws IOException {
    if (takeEvent(deadlineNanos) instanceof Chunk chunk) {
      return chunk;
    }
    throw new IOException("the request's body is incomplete");
  }

  /** Returns once the kernel has accepted the message. */
  public void write(HttpObject message) throws IOException {
    write(message, () -> false);
  }

  /** Like {@link #write(HttpObject)}, but asks {@code keepsWaiting} after each timeout. */
  public void write(HttpObject message, BooleanSupplier keepsWaiting) throws IOException {
    startWrite(message);
    awaitWrite(keepsWaiting);
  }

  /** Writes a response's last message. The next request, or the close, waits for that. */
  public void startWrite(HttpObject message) {
    lastWrite = channel.writeAndFlush(message);
  }

  public void closeAfterWrite() {
    if (lastWrite != null) {
      lastWrite.awaitUninterruptibly(writeTimeout.toMillis());
    }
    close();
  }

  private void awaitWrite(BooleanSupplier keepsWaiting) throws IOException {
    ChannelFuture written = lastWrite;
    if (written == null) {
      return;
    }
    lastWrite = null;
    while (!written.awaitUninterruptibly(writeTimeout.toMillis())) {
      if (!keepsWaiting.getAsBoolean()) {
        break;
      }
    }
    if (!written.isSuccess()) {
      throw new IOException("the response could not be written", written.cause());
    }
  }

  /**
   * The kernel's TCP user timeout also resets a connection whose peer is alive but does not read.
   * Without it, the kernel's limits on retransmissions and probes still detect a dead peer. And an
   * idle stream writes nothing that would fail, so the end of the input must end it.
   */
  public void startStreaming() {
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, 0);
  }

  public boolean isOpen() {
    return channel.isOpen();
  }

  public void close() {
    Future<?> timer = readTimer;
    if (timer != null) {
      timer.cancel(false);
    }
    var _ = channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    undecodedBytes = 0;
    if (message instanceof HttpRequest request) {
      addEvent(new Head(request, estimateBytes(request)));
    }
    if (message.decoderResult().isFailure()) {
      endInput();
    } else if (message instanceof HttpContent content) {
      addContent(ByteBufUtil.getBytes(content.content()), content instanceof LastHttpContent);
    }
  }

  /** One read may have thousands of small chunks, each of which would be charged as an event. */
  private void addContent(byte[] bytes, boolean isLast) {
    if (pendingBody == null && isLast) {
      addEvent(new Chunk(bytes, true));
      return;
    } else if (pendingBody == null) {
      pendingBody = new ByteArrayOutputStream(bytes.length);
    }
    pendingBody.writeBytes(bytes);
    if (isLast) {
      flushBody(true);
    }
  }

  private void flushBody(boolean isLast) {
    if (pendingBody != null) {
      addEvent(new Chunk(pendingBody.toByteArray(), isLast));
      pendingBody = null;
    }
  }

  private void endInput() {
    flushBody(false);
    events.add(new EndOfInput());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    flushBody(false);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      endInput();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endInput();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }

  private void addEvent(Event event) {
    queuedBytes.addAndGet(getSizeBytes(event));
    events.add(event);
  }

  private static long getSizeBytes(Event event) {
    return switch (event) {
      case Head head -> head.sizeBytes();
      case Chunk _ -> CHUNK_OVERHEAD_BYTES;
      default -> 0;
    };
  }

  private static long estimateBytes(HttpRequest request) {
    long textBytes = request.uri().length();
    for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      textBytes += header.getKey().length() + header.getValue().length();
    }
    return HEAD_OVERHEAD_BYTES
        + (long) HEADER_OVERHEAD_BYTES * request.headers().size()
        + TEXT_COPY_COUNT * textBytes;
  }

  private Event takeEvent(long deadlineNanos) throws IOException {
    if (events.isEmpty()) {
      channel.read();
    }
    try {
      while (true) {
        if (readTimer == null) {
          readTimer =
              channel
                  .eventLoop()
                  .schedule(
                      () -> events.add(new TimerExpiry()),
                      deadlineNanos - System.nanoTime(),
                      TimeUnit.NANOSECONDS);
        }
        Event event = events.take();
        queuedBytes.addAndGet(-getSizeBytes(event));
        if (!(event instanceof TimerExpiry)) {
          return event;
        }
        readTimer = null;
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new SocketTimeoutException("nothing more arrived in time");
        } else if (events.isEmpty()) {
          channel.read();
        }
      }
    } catch (RejectedExecutionException e) {
      throw new IOException("the node is stopping", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the read was interrupted", e);
    }
  }
}
