package gavel.client.net;

import java.util.Optional;

/** One request: a POST if it has a body, and otherwise a GET. */
public record Call(String path, Optional<byte[]> body, Optional<String> authorization) {
    public static Call get(String path) {
        return new Call(path, Optional.empty(), Optional.empty());
    }

    public static Call post(String path, byte[] body) {
        return new Call(path, Optional.of(body), Optional.empty());
    }

    public Call authorized(String header) {
        return new Call(path, body, Optional.of(header));
    }
}
