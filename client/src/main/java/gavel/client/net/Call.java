package gavel.client.net;

import java.util.Optional;

/**
 * One request: a POST if it has a body, and otherwise a GET.
 *
 * @param mostReplyBytes a validator that announces a longer reply loses its connection
 */
public record Call(String path, Optional<byte[]> body, Optional<String> authorization, int mostReplyBytes) {
    private static final int MOST_REPLY_BYTES = 64 << 20;

    public static Call get(String path) {
        return new Call(path, Optional.empty(), Optional.empty(), MOST_REPLY_BYTES);
    }

    public static Call post(String path, byte[] body) {
        return new Call(path, Optional.of(body), Optional.empty(), MOST_REPLY_BYTES);
    }

    public Call authorized(String header) {
        return new Call(path, body, Optional.of(header), mostReplyBytes);
    }

    public Call answeredIn(int mostBytes) {
        return new Call(path, body, authorization, mostBytes);
    }
}
