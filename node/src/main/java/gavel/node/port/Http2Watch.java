package gavel.node.port;

import gavel.client.net.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Stream;

/** Bounds what a connection of HTTP/2 keeps when it has no request: its client's settings, and its tables of streams. */
final class Http2Watch {
    /** In all of a connection's life. The protocol has about ten, and Netty also keeps those that it does not know. */
    static final int MOST_SETTINGS = 64;

    private final Caller caller;
    private int headerBytes;

    /** A frame's length and type, which are the first four bytes of its header. */
    private int lengthAndType;

    private int payloadLeft;
    private int settings;

    Http2Watch(Caller caller, Quota heldBytes, Http2Connection connection) {
        this.caller = caller;
        Peak streams = new Peak(caller, heldBytes);
        connection.addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamActive(Http2Stream stream) {
                streams.reach(connection.numActiveStreams());
            }
        });
    }

    /** Looks at the next bytes after the preface, before they are decoded. It closes the connection if they may not be. */
    boolean allows(ByteBuf bytes) {
        for (int at = bytes.readerIndex(); at < bytes.writerIndex(); ) {
            if (headerBytes < Http2CodecUtil.FRAME_HEADER_LENGTH) {
                readHeader(bytes.getUnsignedByte(at++));
            } else {
                int passed = Math.min(payloadLeft, bytes.writerIndex() - at);
                at += passed;
                payloadLeft -= passed;
                headerBytes = payloadLeft == 0 ? 0 : headerBytes;
            }
            if (settings > MOST_SETTINGS) {
                Tls.drop(caller.channel());
                return false;
            }
        }
        return true;
    }

    private void readHeader(int next) {
        if (++headerBytes <= Integer.BYTES) {
            lengthAndType = lengthAndType << Byte.SIZE | next;
        }
        if (headerBytes == Integer.BYTES) {
            payloadLeft = lengthAndType >>> Byte.SIZE;
            boolean areSettings = (byte) lengthAndType == Http2FrameTypes.SETTINGS;
            settings += areSettings ? payloadLeft / Http2CodecUtil.SETTING_ENTRY_LENGTH : 0;
        }
    }
}
