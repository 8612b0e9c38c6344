package dev.pawl.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Leaves connections in the kernel's backlog while a port has its share of the open files. The
 * port's owner evicts idle ones before that, but on other threads, which a burst can outrun.
 */
final class AcceptLimit extends ChannelInboundHandlerAdapter {
  private final long maxSocketCount;

  /** Used by the listener's I/O thread only. */
  private long socketCount;

  AcceptLimit(long maxSocketCount) {
    this.maxSocketCount = maxSocketCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    addSockets(context, 1);
    context.fireChannelRead(accepted);
    var _ =
        ((Channel) accepted)
            .closeFuture()
            .addListener(
                _ -> {
                  if (!context.executor().isShuttingDown()) {
                    context.executor().execute(() -> addSockets(context, -1));
                  }
                });
  }

  private void addSockets(ChannelHandlerContext context, int count) {
    socketCount += count;
    context.channel().config().setAutoRead(socketCount < maxSocketCount);
  }
}
