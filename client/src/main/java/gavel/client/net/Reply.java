package gavel.client.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.wire.MalformedException;
import gavel.wire.Wire;

/**
 * One validator's reply, unchecked.
 *
 * @param withoutQuorum whether the validator says that it may lack the latest orders
 */
public record Reply(int status, byte[] body, boolean withoutQuorum) {
    private static final int MAX_DETAIL_BYTES = 300;

    public boolean ok() {
        return status == 200 || isPart();
    }

    /** Whether more replies to the same request will follow. */
    public boolean isPart() {
        return status == Frames.PART;
    }

    /** Whether a long poll ended with nothing. */
    public boolean isNotYet() {
        return status == 204;
    }

    /** Whether the validator may answer the same request in a moment. */
    public boolean isBusy() {
        return status == 503;
    }

    /** Whether it says that the request is at fault, so that an honest validator would say so again. */
    public boolean blamesRequest() {
        return status >= 400 && status < 500 && status != 408 && status != 429;
    }

    /** Throws {@link MalformedException} if the validator sent anything else. */
    public <T> T as(Class<T> type) {
        if (!ok()) {
            throw new MalformedException(problem());
        }
        return Wire.decode(type, body);
    }

    /** The detail of an error, cut short and safe to print on a terminal. */
    public String problem() {
        String detail = status < 400 ? "" : new String(body, 0, Math.min(body.length, MAX_DETAIL_BYTES), UTF_8);
        return detail.isEmpty() ? "HTTP status " + status : detail.replaceAll("\\p{C}", "?");
    }
}
