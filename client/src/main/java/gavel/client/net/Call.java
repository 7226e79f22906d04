package gavel.client.net;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One request: a POST if it has a body, and otherwise a GET.
 *
 * @param mostReplyBytes a validator that announces a longer reply loses its connection
 * @param mayBeLost whether its caller has a timer and another validator to ask, so that it can go as a datagram
 */
public record Call(
        String path, Optional<byte[]> body, Optional<String> authorization, int mostReplyBytes, boolean mayBeLost) {
    private static final int MOST_REPLY_BYTES = 64 << 20;
    private static final Pattern HOLD = Pattern.compile("[?&]waitMs=(\\d+)");

    public static Call get(String path) {
        return new Call(path, Optional.empty(), Optional.empty(), MOST_REPLY_BYTES, false);
    }

    public static Call post(String path, byte[] body) {
        return new Call(path, Optional.of(body), Optional.empty(), MOST_REPLY_BYTES, false);
    }

    public Call authorized(String header) {
        return new Call(path, body, Optional.of(header), mostReplyBytes, mayBeLost);
    }

    public Call answeredIn(int mostBytes) {
        return new Call(path, body, authorization, mostBytes, mayBeLost);
    }

    public Call losable(boolean isLosable) {
        return new Call(path, body, authorization, mostReplyBytes, isLosable);
    }

    int bodyBytes() {
        return body.map(bytes -> bytes.length).orElse(0);
    }

    /** How long a long poll lets the validator wait for news. */
    long holdNs() {
        Matcher hold = HOLD.matcher(path);
        return hold.find() ? TimeUnit.MILLISECONDS.toNanos(Long.parseLong(hold.group(1))) : 0;
    }
}
